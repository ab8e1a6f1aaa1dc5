//! The Rust rows of `make bench-interfaces`. It prints how many seconds its work took.
//!
//! ```text
//! timed ADDRESS write STREAM FILE     each line of the file is a key, a comma and a payload
//! timed ADDRESS read STREAM EVENTS
//! timed ADDRESS stage STREAM EVENTS OUTPUT
//! ```
#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::error::Error;
use std::time::{Duration, Instant};

use anabranch_client::{Client, ReadOptions, Stream, WorkerOptions};

type Outcome = Result<(), Box<dyn Error>>;

#[tokio::main]
async fn main() -> Outcome {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [address, work, stream, rest @ ..] = &Vec::from_iter(words.iter().map(String::as_str))[..] else {
        return Err("give an address, the work, and a stream".into());
    };
    let client = Client::connect(address).await?;
    let stream = client.stream(stream).await?;
    let lines =
        if let ("write", [file]) = (*work, rest) { std::fs::read_to_string(file)? } else { String::new() };
    let began = Instant::now();
    match (*work, rest) {
        ("write", [_]) => write(&stream, &lines).await?,
        ("read", [events]) => read(&stream, events.parse()?).await?,
        ("stage", [events, output]) => stage(&stream, events.parse()?, &client.stream(output).await?).await?,
        _ => return Err("the work is `write FILE`, `read EVENTS` or `stage EVENTS OUTPUT`".into()),
    }
    println!("{}", began.elapsed().as_secs_f64());
    Ok(())
}

async fn write(stream: &Stream, lines: &str) -> Outcome {
    let mut writer = stream.writer();
    for line in lines.lines() {
        let (key, payload) = line.split_once(',').ok_or("a line has no comma")?;
        writer.write(key, payload).await?;
    }
    Ok(writer.flush().await?)
}

async fn read(stream: &Stream, wanted: usize) -> Outcome {
    let until = Some(stream.tail().await?);
    let (mut reader, mut events) = (stream.reader(ReadOptions { until, ..Default::default() }).await?, 0);
    while let Some(batch) = reader.next_batch().await? {
        events += batch.len();
    }
    if events == wanted { Ok(()) } else { Err(format!("the stream has {events} events").into()) }
}

async fn stage(input: &Stream, wanted: usize, output: &Stream) -> Outcome {
    let options = WorkerOptions { commit_every: Duration::from_secs(1), ..Default::default() };
    let (mut worker, mut events) = (input.worker(output.name().as_str(), options).await?, 0);
    while events < wanted {
        for event in &worker.next_batch().await? {
            worker.write(output, event.key(), event.payload()).await?;
            events += 1;
        }
    }
    worker.finish_batch();
    Ok(worker.leave().await?)
}
