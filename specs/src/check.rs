//! The two questions that tests ask of a model: does it hold, and how does it break?

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

pub trait Check: Model + Debug + Send + Sync + 'static
where
    Self::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    Self::Action: Clone + Debug + PartialEq,
{
    /// Visits every state. No promise may break, and each of the `sometimes` properties in `reached` must be met.
    fn holds(self, reached: &[&'static str]) {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
        let search = search(self, threads, HasDiscoveries::AnyFailures);
        let model = search.model();
        for (name, path) in search.discoveries() {
            let broken = model.property(name).expectation.discovery_is_failure();
            assert!(!broken, "{model:?} breaks \"{name}\":\n{path}");
        }
        for name in reached {
            assert!(search.discovery(name).is_some(), "{model:?} never reaches \"{name}\"");
        }
        println!("{} states, {} steps deep: {model:?}", search.unique_state_count(), search.max_depth());
    }

    /// Requires a counterexample to `promise`, and prints it. One thread finds the same one every time.
    fn breaks(self, promise: &'static str) {
        let search = search(self, 1, HasDiscoveries::AnyOf([promise].into()));
        let model = search.model();
        assert!(model.property(promise).expectation.discovery_is_failure());
        match search.discovery(promise) {
            Some(path) => println!("{model:?} breaks \"{promise}\":\n{path}"),
            None => panic!("{model:?} was expected to break \"{promise}\""),
        }
    }
}

impl<M> Check for M
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
}

/// Breadth first, so that counterexamples are short.
fn search<M>(model: M, threads: usize, until: HasDiscoveries) -> impl Checker<M>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq,
{
    model.checker().threads(threads).finish_when(until).spawn_bfs().join()
}
