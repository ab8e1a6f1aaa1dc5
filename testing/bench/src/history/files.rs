//! A history on disk: a folder for each part of the run, with one JSON file and plain CSV tables.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{History, Notes, Reading};
use crate::workload::{Source, Workload};

const VERSION: u32 = 1;
const INDEX: &str = "part.json";

#[derive(Serialize, Deserialize)]
struct Index<N, R> {
    version: u32,
    workload: Source,
    notes: N,
    /// Reading number n has the tables `seen-n.csv`, `totals-n.csv` and `balances-n.csv`, unless they would be empty.
    readings: R,
}

#[derive(Serialize, Deserialize)]
struct Balance {
    account: u64,
    balance: i64,
}

impl History {
    /// Writes to `folder`, in place of any history that it holds. The index goes last, so half a history is none.
    pub fn save(&self, workload: &Workload, folder: &Path) -> Result<()> {
        if folder.join(INDEX).exists() {
            fs::remove_file(folder.join(INDEX))?;
        }
        fs::create_dir_all(folder)?;
        write_table(&folder.join("sent.csv"), &self.sent)?;
        write_table(&folder.join("attempts.csv"), &self.attempts)?;
        self.readings.par_iter().enumerate().try_for_each(|(number, reading)| {
            let balances = reading.balances.iter().map(|&(account, balance)| Balance { account, balance });
            write_table(&folder.join(format!("balances-{number}.csv")), balances)?;
            write_table(&folder.join(format!("totals-{number}.csv")), &reading.totals)?;
            write_table(&folder.join(format!("seen-{number}.csv")), reading.events())
        })?;
        let index = Index {
            version: VERSION,
            workload: workload.source.clone(),
            notes: &self.notes,
            readings: &self.readings,
        };
        let mut file = BufWriter::new(File::create(folder.join(INDEX))?);
        serde_json::to_writer_pretty(&mut file, &index)?;
        Ok(file.flush()?)
    }

    /// Reads and merges the parts in or under `folders`, which must make one whole run.
    pub fn load(folders: &[PathBuf]) -> Result<(Workload, Self)> {
        let (mut whole, mut source) = (Self::default(), None);
        for folder in folders.iter().map(|folder| find_parts(folder)).collect::<Result<Vec<_>>>()?.concat() {
            let (its_source, part) =
                Self::load_part(&folder).with_context(|| format!("cannot read {}", folder.display()))?;
            let same_run = *source.get_or_insert_with(|| its_source.clone()) == its_source;
            ensure!(same_run, "{} is from another workload, load factor or seed", folder.display());
            whole.absorb(part);
        }
        let workload = Workload::new(source.context("there is no history there")?)?;
        let expected = whole.notes.ending.context("the first load part's history is missing")?.parts;
        let parts = &mut whole.notes.parts;
        parts.sort();
        let complete = parts.len() == expected as usize && parts.is_sorted_by(|a, b| a < b);
        ensure!(complete, "the run had {expected} parts, but these are {parts:?}");
        Ok((workload, whole))
    }

    pub fn load_part(folder: &Path) -> Result<(Source, Self)> {
        let index: Index<Notes, Vec<Reading>> =
            serde_json::from_reader(BufReader::new(File::open(folder.join(INDEX))?))?;
        let Index { version, workload, notes, mut readings } = index;
        ensure!(version == VERSION, "it has version {version}, but this build reads version {VERSION}");
        readings.par_iter_mut().enumerate().try_for_each(|(number, reading)| {
            let balances: Vec<Balance> = read_table(&folder.join(format!("balances-{number}.csv")))?;
            reading.balances = balances.iter().map(|row| (row.account, row.balance)).collect();
            reading.totals = read_table(&folder.join(format!("totals-{number}.csv")))?;
            read_table(&folder.join(format!("seen-{number}.csv"))).map(|seen| reading.seen = vec![seen])
        })?;
        let (sent, attempts) =
            (read_table(&folder.join("sent.csv"))?, read_table(&folder.join("attempts.csv"))?);
        Ok((workload, Self { sent, attempts, readings, notes }))
    }
}

fn find_parts(folder: &Path) -> Result<Vec<PathBuf>> {
    if folder.join(INDEX).exists() {
        return Ok(vec![folder.into()]);
    }
    let mut parts = Vec::new();
    for entry in fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))? {
        let path = entry?.path();
        if path.is_dir() {
            parts.extend(find_parts(&path)?);
        }
    }
    parts.sort();
    Ok(parts)
}

fn write_table(path: &Path, rows: impl IntoIterator<Item = impl Serialize>) -> Result<()> {
    let mut rows = rows.into_iter().peekable();
    if rows.peek().is_none() {
        return Ok(if path.exists() { fs::remove_file(path) } else { Ok(()) }?);
    }
    let mut table = csv::WriterBuilder::new().buffer_capacity(1 << 20).from_path(path)?;
    rows.try_for_each(|row| table.serialize(row))?;
    Ok(table.flush()?)
}

fn read_table<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    let rows = csv::ReaderBuilder::new().buffer_capacity(1 << 20).from_path(path)?.into_deserialize();
    rows.collect::<Result<_, _>>().with_context(|| path.display().to_string())
}
