//! A server with no logic. Each connection starts with its duty, and has a thread and one buffer to do it with.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anabranch_platform::AlignedBuffer;
use anyhow::Result;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::fs::OFlags;
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What a disk writes and syncs at a time.
pub const CHUNK_BYTES: usize = 2 << 20;
/// What a host passes on at a time. It stays in a core's cache while it is copied again and again.
pub const PASSED_BYTES: usize = 256 << 10;
pub const REPLY_BYTES: u64 = 16;
const FILE_BYTES: u64 = 8 << 20;

#[derive(Serialize, Deserialize)]
pub enum Duty {
    /// Answers when its file is ready. Syncs all that follows, and then answers with how much that was.
    Keep,
    /// Answers with where to send. Passes on all that comes, and then answers with how much each disk has kept.
    Pass { disks: Vec<SocketAddr>, readers: Vec<SocketAddr>, terminals: Option<Terminals> },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terminals {
    pub sockets: u32,
    pub request_bytes: u64,
    /// How long the host sleeps between looks, so that it wakes once for many requests.
    pub gather: Duration,
}

pub fn run(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    println!("listening on {}", listener.local_addr()?);
    for (socket, number) in listener.incoming().zip(0..) {
        let (socket, path) = (socket?, folder.join(format!("file-{number}")));
        let serve = move || match hear(&socket)? {
            Duty::Keep => keep(&socket, &path),
            Duty::Pass { disks, readers, terminals } => pass(&socket, &disks, &readers, terminals),
        };
        std::thread::spawn(move || serve().inspect_err(|error| eprintln!("error: {error:#}")));
    }
    Ok(())
}

/// The file is written once beforehand, and then round and round, so that a sync never has metadata to write.
fn keep(socket: &TcpStream, path: &Path) -> Result<()> {
    let (file, mut chunk) = (File::create(path)?, chunk());
    match rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
        Err(Errno::INVAL) => eprintln!("{} has no direct I/O", path.display()),
        set => set?,
    }
    (0..FILE_BYTES).step_by(CHUNK_BYTES).try_for_each(|offset| file.write_all_at(&chunk, offset))?;
    file.sync_all()?;
    say(socket, &())?;
    let mut kept_bytes = 0;
    while let bytes @ 1.. = fill(socket, &mut chunk)? {
        file.write_all_at(&chunk, kept_bytes % FILE_BYTES)?;
        file.sync_data()?;
        kept_bytes += bytes as u64;
    }
    say(socket, &kept_bytes)
}

fn pass(
    socket: &TcpStream,
    disks: &[SocketAddr],
    readers: &[SocketAddr],
    terminals: Option<Terminals>,
) -> Result<()> {
    let outlets = disks.iter().chain(readers).map(connect).collect::<io::Result<Vec<_>>>()?;
    let (disks, chunk) = (&outlets[..disks.len()], &mut chunk()[..PASSED_BYTES]);
    disks.iter().try_for_each(|disk| say(disk, &Duty::Keep))?;
    disks.iter().try_for_each(hear::<()>)?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    say(socket, &listener.local_addr()?)?;

    let forward = |bytes: &[u8]| outlets.iter().try_for_each(|mut outlet| outlet.write_all(bytes));
    if let Some(terminals) = terminals {
        answer(&listener, terminals, chunk, forward)?;
    } else {
        let (inlet, _) = listener.accept()?;
        while let bytes @ 1.. = fill(&inlet, chunk)? {
            forward(&chunk[..bytes])?;
        }
    }
    outlets.iter().try_for_each(|outlet| outlet.shutdown(Shutdown::Write))?;
    say(socket, &disks.iter().map(hear).collect::<Result<Vec<u64>>>()?)
}

/// Replies at once, without waiting for a disk. Requests that came in one read share one write.
fn answer(
    listener: &TcpListener,
    Terminals { sockets, request_bytes, gather }: Terminals,
    chunk: &mut [u8],
    forward: impl Fn(&[u8]) -> io::Result<()>,
) -> Result<()> {
    let (poll, mut inlets) = (epoll::create(CreateFlags::CLOEXEC)?, Vec::new());
    for index in 0..sockets {
        let (inlet, _) = listener.accept()?;
        inlet.set_nodelay(true)?;
        epoll::add(&poll, &inlet, EventData::new_u64(index.into()), EventFlags::IN)?;
        inlets.push((inlet, 0));
    }
    let (mut ready, replies) = (Vec::with_capacity(inlets.len()), vec![0; chunk.len()]);
    let (mut open, mut filled) = (sockets, 0);
    while open > 0 {
        let mut rest = gather;
        epoll::wait(&poll, spare_capacity(&mut ready), None)?;
        for event in ready.drain(..) {
            let (inlet, unanswered_bytes) = &mut inlets[event.data.u64() as usize];
            let bytes = inlet.read(&mut chunk[filled..])?;
            if bytes == 0 {
                epoll::delete(&poll, &*inlet)?;
                open -= 1;
            }
            *unanswered_bytes += bytes as u64;
            inlet.write_all(&replies[..(*unanswered_bytes / request_bytes * REPLY_BYTES) as usize])?;
            *unanswered_bytes %= request_bytes;
            filled += bytes;
            if filled == chunk.len() {
                forward(chunk)?;
                (filled, rest) = (0, Duration::ZERO);
            }
        }
        std::thread::sleep(rest);
    }
    Ok(forward(&chunk[..filled])?)
}

/// Of random bytes, so that no layer below can skip or shrink them.
pub fn chunk() -> AlignedBuffer {
    let mut chunk = AlignedBuffer::with_capacity(CHUNK_BYTES);
    chunk.resize(CHUNK_BYTES);
    fastrand::fill(&mut chunk);
    chunk
}

/// Falls short only at the end.
fn fill(mut socket: &TcpStream, chunk: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    while filled < chunk.len() {
        match socket.read(&mut chunk[filled..])? {
            0 => break,
            bytes => filled += bytes,
        }
    }
    Ok(filled)
}

pub fn connect(address: &SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

pub fn say(mut socket: &TcpStream, message: &impl Serialize) -> Result<()> {
    Ok(socket.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}

/// Reads nothing past the end of the message.
pub fn hear<T: DeserializeOwned>(socket: &TcpStream) -> Result<T> {
    let mut line = String::new();
    BufReader::with_capacity(1, socket).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
