//! The writers and readers of one flow through one host. They make sure that every byte got everywhere.

use std::io::{self, BufReader, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::net::{RecvFlags, recv};

use super::flow::Flow;
use super::server::{Duty, PASSED_BYTES, REPLY_BYTES, chunk, connect, hear, say};
use crate::clock::Clock;
use crate::workload::Workload;

pub struct Clients {
    flow: Flow,
    host: TcpStream,
    writers: Vec<TcpStream>,
    readers: Vec<JoinHandle<io::Result<u64>>>,
}

impl Clients {
    pub fn connect(flow: Flow, host: SocketAddr, disks: &[SocketAddr]) -> Result<Self> {
        let (host, listener) = (connect(&host)?, TcpListener::bind("127.0.0.1:0")?);
        let readers = vec![listener.local_addr()?; flow.readers as usize];
        say(&host, &Duty::Pass { disks: disks.into(), readers, terminals: flow.terminals })?;
        let inlet = hear(&host)?;
        let writers = (0..flow.terminals.map_or(1, |terminals| terminals.sockets)).map(|_| connect(&inlet));
        let writers = writers.collect::<io::Result<_>>()?;
        let readers = listener.incoming().take(flow.readers as usize);
        let readers = readers.map(|socket| std::thread::spawn(|| discard(&socket?))).collect();
        Ok(Self { flow, host, writers, readers })
    }

    /// Sends each message when the last of its events is due.
    pub fn run(self, workload: &Workload, clock: &Clock) -> Result<()> {
        let (rate, Flow { bytes_per_event, terminals, .. }) = (&workload.terminals.rate, self.flow);
        let message_bytes = terminals.map_or(PASSED_BYTES as u64, |terminals| terminals.request_bytes);
        let all_bytes = (rate.events_before(workload.duration.as_secs_f64()) * bytes_per_event) as u64;
        let (chunk, mut replies, mut sent_bytes, mut replied_bytes) = (chunk(), [0; 4096], 0, 0);
        while sent_bytes < all_bytes {
            let message = &chunk[..message_bytes.min(all_bytes - sent_bytes) as usize];
            sent_bytes += message.len() as u64;
            let due = Duration::try_from_secs_f64(rate.time_of(sent_bytes as f64 / bytes_per_event));
            clock.sleep_until(due.unwrap_or(workload.duration));
            let mut writer = &self.writers[fastrand::usize(..self.writers.len())];
            writer.write_all(message)?;
            replied_bytes +=
                recv(writer, &mut replies, RecvFlags::DONTWAIT).map_or(0, |(bytes, _)| bytes as u64);
        }

        self.writers.iter().try_for_each(|writer| writer.shutdown(Shutdown::Write))?;
        replied_bytes += self.writers.iter().map(discard).sum::<io::Result<u64>>()?;
        let requests = terminals.map_or(0, |_| all_bytes / message_bytes);
        ensure!(
            replied_bytes == requests * REPLY_BYTES,
            "{requests} requests got {replied_bytes} bytes of replies"
        );
        let mut arrived: Vec<u64> = hear(&self.host)?;
        for reader in self.readers {
            arrived.push(reader.join().expect("a panic ends the process")?);
        }
        ensure!(arrived.iter().all(|bytes| *bytes == all_bytes), "of {all_bytes} bytes, {arrived:?} arrived");
        Ok(())
    }
}

fn discard(socket: &TcpStream) -> io::Result<u64> {
    io::copy(&mut BufReader::with_capacity(PASSED_BYTES, socket), &mut io::sink())
}
