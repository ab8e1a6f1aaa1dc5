//! A map from orders' numbers, for entries that are added in order and mostly removed in order.
//!
//! A busy leader queues and completes 70,000 orders a second. A ring buffer needs no allocation and no search for that. An entry
//! that is removed out of turn leaves a hole, and holes are closed once they outnumber the entries.

use std::collections::{BTreeMap, VecDeque};

use anabranch_model::OrderNumber;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Room for so many is kept, however few there are.
const KEPT_SLOTS: usize = 512;

pub(super) struct OrderMap<T> {
    /// In order. The first is no hole.
    slots: VecDeque<(OrderNumber, Option<T>)>,
    len: usize,
}

impl<T> Default for OrderMap<T> {
    fn default() -> Self {
        Self { slots: VecDeque::new(), len: 0 }
    }
}

impl<T> OrderMap<T> {
    pub fn first(&self) -> Option<OrderNumber> {
        self.slots.front().map(|(number, _)| *number)
    }

    pub fn contains_key(&self, number: &OrderNumber) -> bool {
        self.slots.get(self.place_of(*number)).is_some_and(|(at, value)| at == number && value.is_some())
    }

    /// The entries from this number on.
    pub fn from(&self, number: OrderNumber) -> impl Iterator<Item = (OrderNumber, &T)> {
        self.slots.range(self.place_of(number)..).filter_map(|(at, value)| Some((*at, value.as_ref()?)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (OrderNumber, &T)> {
        self.from(OrderNumber(0))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }

    /// The number must be higher than any before it.
    pub fn push(&mut self, number: OrderNumber, value: T) {
        assert!(self.slots.back().is_none_or(|(last, _)| *last < number), "orders are queued in sequence");
        self.slots.push_back((number, Some(value)));
        self.len += 1;
    }

    pub fn remove(&mut self, number: OrderNumber) -> Option<T> {
        let place = self.place_of(number);
        let value = self.slots.get_mut(place).filter(|(at, _)| *at == number)?.1.take()?;
        self.len -= 1;
        while self.slots.pop_front_if(|(_, value)| value.is_none()).is_some() {}
        if self.slots.len() > 2 * self.len {
            self.slots.retain(|(_, value)| value.is_some());
        }
        if self.slots.capacity() > KEPT_SLOTS.max(8 * self.len) {
            self.slots.shrink_to(KEPT_SLOTS.max(4 * self.len));
        }
        Some(value)
    }

    /// How many slots have lower numbers.
    fn place_of(&self, number: OrderNumber) -> usize {
        let Some(first) = self.first().filter(|first| *first < number) else { return 0 };
        let without_gaps = (number.0 - first.0).min(self.slots.len() as u64) as usize;
        match self.slots[without_gaps - 1].0 < number {
            true => without_gaps,
            false => self.slots.partition_point(|(at, _)| *at < number),
        }
    }
}

impl<T: Serialize> Serialize for OrderMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(number, value)| map.serialize_entry(&number, value))?;
        map.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for OrderMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        BTreeMap::deserialize(deserializer)?.into_iter().for_each(|(number, value)| map.push(number, value));
        Ok(map)
    }
}

#[test]
fn it_behaves_and_is_stored_as_an_ordered_map_and_keeps_few_holes() {
    use anabranch_model::codec::{decode, encode};

    let mut random = fastrand::Rng::with_seed(1);
    let (mut map, mut model, mut last) = (OrderMap::default(), BTreeMap::new(), 0);
    for step in 0..20_000u32 {
        let near = OrderNumber(random.u64(last.max(40) - 40..last + 3));
        if random.u32(..3) == 0 {
            last += 1;
            map.push(OrderNumber(last), step);
            model.insert(OrderNumber(last), step);
        } else {
            let number = model.keys().next().copied().filter(|_| random.u32(..40) == 0).unwrap_or(near);
            assert_eq!(map.remove(number), model.remove(&number));
        }
        assert_eq!(map.first(), model.keys().next().copied());
        assert_eq!(map.contains_key(&near), model.contains_key(&near));
        assert!(map.from(near).eq(model.range(near..).map(|(number, value)| (*number, value))));
        assert!(map.slots.len() <= 2 * model.len());
        if step % 1000 == 999 {
            assert_eq!(encode(&map), encode(&model));
            map = decode(&encode(&map)).unwrap();
        }
    }
}
