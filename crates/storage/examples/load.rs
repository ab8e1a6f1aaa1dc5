//! Puts 4 GB into long-term storage, reads it and deletes it, and prints what that cost a process.
//!
//! `cargo run --release -p anabranch-storage --example load -- LOCATION PID`, where PID may be `self`.

use anabranch_platform::Env;
use anabranch_storage::Location;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

const OBJECTS: u64 = 240;
const AT_ONCE: usize = 3;
const OBJECT_BYTES: u64 = 16 << 20;
const PART_BYTES: usize = 256 << 10;
const READ_BYTES: u64 = 1 << 20;
const TICKS_PER_S: f64 = 100.0;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, location, pid] = &arguments[..] else { return Err("give a location and a process id".into()) };
    let env = Env::real();
    let store = location.parse::<Location>()?.connect(&env)?;
    let part = |_| std::iter::repeat_with(|| fastrand::u8(..)).take(PART_BYTES).collect();
    let parts: Vec<Bytes> = (0..OBJECT_BYTES).step_by(PART_BYTES).map(part).collect();

    measure(&env, pid, "put", async |name| Ok(store.put(&name, parts.clone()).await?)).await?;
    let get = async |name: String| {
        for start in (0..OBJECT_BYTES).step_by(READ_BYTES as usize) {
            store.get(&name, start + 7..start + READ_BYTES).await?;
        }
        Ok(())
    };
    measure(&env, pid, "get", get).await?;
    measure(&env, pid, "delete", async |name| Ok(store.delete(&name).await?)).await
}

async fn measure(env: &Env, pid: &str, what: &str, work: impl AsyncFn(String) -> Result) -> Result {
    let (start, cpu_before_s) = (env.now(), cpu_s(pid)?);
    let names = stream::iter(0..OBJECTS).map(|index| Ok(format!("load/{index}")));
    names.try_for_each_concurrent(AT_ONCE, |name| work(name)).await?;
    let (gb, took_s) = ((OBJECTS * OBJECT_BYTES) as f64 / 1e9, (env.now() - start).as_secs_f64());
    println!("{what}: {:.3} CPU-s/GB, {:.2} GB/s", (cpu_s(pid)? - cpu_before_s) / gb, gb / took_s);
    Ok(())
}

fn cpu_s(pid: &str) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let user_and_system = stat.split(' ').skip(13).take(2).map(|ticks| Ok(ticks.parse::<f64>()?));
    Ok(user_and_system.sum::<Result<f64>>()? / TICKS_PER_S)
}
