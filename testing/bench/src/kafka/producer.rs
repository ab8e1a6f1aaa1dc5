//! A producer of Kafka's own Java client. They all live in one process, whose source describes the requests.
//!
//! librdkafka sends each partition a request of its own, and a broker answers a connection's requests one at a time, so
//! with many partitions it waits in line behind itself. The Java client puts all of a broker's partitions in one request.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufWriter, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anabranch_model::Address;
use anabranch_processes::Process;
use anyhow::{Result, ensure};

use super::cluster::ANSWER_WITHIN;
use super::{Settings, brokers};

const SOURCE: &str = include_str!("../../kafka/Producers.java");
const BUFFER_BYTES: usize = 64 << 10;

pub struct Producers {
    pub process: Process,
    address: Address,
}

pub struct Producer {
    socket: BufWriter<TcpStream>,
    /// For each event that was sent outside a transaction: its number, and when it was acknowledged, unless it failed.
    pub answers: Vec<(usize, Option<SystemTime>)>,
}

impl Producers {
    pub fn start(settings: &Settings, folder: &Path) -> Result<Self> {
        let (source, log) = (folder.join("Producers.java"), folder.join("logs/producers.log"));
        fs::write(&source, SOURCE)?;
        let mut process = Process::start_node(brokers::java(&settings.producers_java, source, &log)?)?;
        Ok(Self { address: process.listening()?, process })
    }

    /// One with a `transactional.id` ends any transaction that an earlier one left open.
    pub fn connect(&self, topic: &str, settings: &str) -> Result<Producer> {
        let socket = TcpStream::connect(self.address.as_str())?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(2 * ANSWER_WITHIN))?;
        socket.set_write_timeout(Some(2 * ANSWER_WITHIN))?;
        let mut producer =
            Producer { socket: BufWriter::with_capacity(BUFFER_BYTES, socket), answers: Vec::new() };
        producer.call(&["connect", topic, settings])?;
        Ok(producer)
    }
}

impl Producer {
    /// The event may stay in this process until [`Producer::hand_over`], or any other call.
    pub fn send(&mut self, topic: &str, key: &[u8], payload: &[u8]) -> Result<()> {
        self.request(&[b"send", topic.as_bytes(), key, payload])
    }

    pub fn hand_over(&mut self) -> Result<()> {
        Ok(self.socket.flush()?)
    }

    /// Brings `answers` up to date.
    pub fn collect(&mut self) -> Result<()> {
        self.call(&["collect"])
    }

    pub fn begin(&mut self) -> Result<()> {
        self.call(&["begin"])
    }

    pub fn flush(&mut self) -> Result<()> {
        self.call(&["flush"])
    }

    /// Commits the group's next offset in each partition of `topic`, with the events.
    pub fn commit(&mut self, group: &str, topic: &str, offsets: &BTreeMap<i32, i64>) -> Result<()> {
        let places: Vec<_> =
            offsets.iter().map(|(partition, offset)| format!("{partition} {offset}")).collect();
        self.call(
            &["commit", group, topic]
                .into_iter()
                .chain(places.iter().map(String::as_str))
                .collect::<Vec<_>>(),
        )
    }

    /// Fails if the transaction may have committed.
    pub fn abort(&mut self) -> Result<()> {
        self.call(&["abort"])
    }

    fn call(&mut self, words: &[&str]) -> Result<()> {
        self.request(&words.iter().map(|word| word.as_bytes()).collect::<Vec<_>>())?;
        self.hand_over()?;
        let (error, answers) = (self.field()?, self.field()?);
        for &[number, wall_us] in answers.as_chunks().0.as_chunks().0 {
            let [number, wall_us] = [number, wall_us].map(u64::from_be_bytes);
            let at = (wall_us > 0).then(|| SystemTime::UNIX_EPOCH + Duration::from_micros(wall_us));
            self.answers.push((number as usize, at));
        }
        ensure!(error.is_empty(), "{} failed: {}", words[0], String::from_utf8_lossy(&error));
        Ok(())
    }

    fn request(&mut self, fields: &[&[u8]]) -> Result<()> {
        self.socket.write_all(&(fields.len() as u32).to_be_bytes())?;
        for field in fields {
            self.socket.write_all(&(field.len() as u32).to_be_bytes())?;
            self.socket.write_all(field)?;
        }
        Ok(())
    }

    fn field(&mut self) -> Result<Vec<u8>> {
        let mut length = [0; 4];
        self.socket.get_mut().read_exact(&mut length)?;
        let mut field = vec![0; u32::from_be_bytes(length) as usize];
        self.socket.get_mut().read_exact(&mut field)?;
        Ok(field)
    }
}
