//! Starts Kafka's servers. The first three are also its controllers, which costs less than processes of their own.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anabranch_processes::{Node, Port, Process, Role};
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::Settings;
use crate::history::Store;
use crate::servers::Site;
use crate::workload::CONTROLLERS;

/// Any 16 bytes, in base 64.
const CLUSTER_ID: &str = "YW5hYnJhbmNoLWJlbmNoIQ";

/// Each broker counts as a log server, since that is what its disk and memory are compared with.
pub fn start(count: u32, settings: &Settings, folder: &Path) -> Result<Site> {
    let reserve = |count| (0..count).map(|_| Port::reserve()).collect::<Result<Vec<_>>>();
    let (ports, voters) = (reserve(count)?, reserve(CONTROLLERS)?);
    fs::create_dir_all(folder.join("logs"))?;
    let brokers =
        ports.par_iter().enumerate().map(|(index, port)| start_one(index, port, &voters, settings, folder));
    let nodes = brokers.collect::<Result<_>>()?;
    Ok(Site {
        nodes,
        etcd: Vec::new(),
        file_stores: 1,
        firewall: None,
        certs: None,
        counters: Vec::new(),
        _rest: Box::new((ports, voters)),
    })
}

fn start_one(index: usize, port: &Port, voters: &[Port], settings: &Settings, run: &Path) -> Result<Node> {
    let (name, address) = (format!("broker-{index}"), port.address());
    let (folder, log) = (run.join(&name), run.join(format!("logs/{name}.log")));
    let (roles, for_voters) = match voters.get(index) {
        Some(port) => ("broker,controller", format!(",CONTROLLER://{}", port.address())),
        None => ("broker", String::new()),
    };
    let voters: Vec<_> =
        voters.iter().zip(0..).map(|(port, id)| format!("{id}@{}", port.address())).collect();
    let mut lines = vec![
        format!("node.id={index}"),
        format!("process.roles={roles}"),
        format!("listeners=PLAINTEXT://{address}{for_voters}"),
        format!("advertised.listeners=PLAINTEXT://{address}"),
        format!("controller.quorum.voters={}", voters.join(",")),
        "controller.listener.names=CONTROLLER".into(),
        format!("log.dirs={}", folder.display()),
    ];
    let whose: &[_] = if settings.store == Store::Kafka { &["broker", "fsync"] } else { &["broker"] };
    lines.extend(settings.of(whose).iter().map(|(name, value)| format!("{name}={value}")));
    let properties = run.join(format!("logs/{name}.properties"));
    fs::write(&properties, lines.join("\n"))?;

    let mut format = java(&[], "kafka.tools.StorageTool", &log)?;
    format.args(["format", "--cluster-id", CLUSTER_ID, "--config"]).arg(&properties);
    ensure!(
        Process::start(format)?.wait()?.success(),
        "{name} has no storage:\n{}",
        fs::read_to_string(&log)?
    );
    let mut serve = java(&settings.brokers_java, "kafka.Kafka", &log)?;
    serve.arg(&properties);
    Ok(Node {
        role: Role::LogServer,
        index,
        name,
        kafka: Some(address.clone()),
        address,
        http: None,
        folder,
        log,
        process: Process::start(serve)?,
    })
}

/// `class` may be a source file.
pub fn java(options: &[String], class: impl AsRef<OsStr>, log: &Path) -> Result<Command> {
    let (mut command, log) = (Command::new("java"), File::options().create(true).append(true).open(log)?);
    // Without the first, a process that is killed leaves a file in the temporary folder.
    command.args(["-XX:-UsePerfData", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]).args(options);
    command.arg("-cp").arg(jars()?.join("*")).arg(class);
    command.process_group(0).stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

fn jars() -> Result<PathBuf> {
    let program = std::env::current_exe()?;
    let jars = program.ancestors().nth(2).context("this program is not in target/")?.join("kafka");
    ensure!(jars.exists(), "{} is missing; `make build-kafka` fetches it", jars.display());
    Ok(jars)
}
