//! Settings come from flags, then the environment, then a TOML file, then defaults.
//!
//! Flags are the only list of settings: `--data-dir` is also `ANABRANCH_DATA_DIR`, and `data-dir` in the file.
//! A key at the top of the file is for every command that has that flag. One in a table such as `[log-server]`
//! is for that command, and wins. A key or variable that no command knows is an error, as it is likely a typo.
//! `ANABRANCH_TOKEN` alone has no flag, because anyone on the machine can read a command line.

use std::path::{Path, PathBuf};

use anabranch_tls::TOKEN_VARIABLE;
use anyhow::{Context, Result, bail};
use clap::{Arg, Command, Parser, value_parser};
use toml::{Table, Value};

const VARIABLE_PREFIX: &str = "ANABRANCH_";
const CONFIG: &str = "config";

/// Exits, as clap does, after `--help` or a bad flag.
pub fn parse<T: Parser>() -> Result<T> {
    let config =
        Arg::new(CONFIG).long(CONFIG).global(true).value_name("FILE").help("A TOML file of settings");
    let mut command = with_variables(
        T::command().arg(config.value_parser(value_parser!(PathBuf)).help_heading("Common options")),
    );
    check_variables(&command)?;
    let early = command.clone().ignore_errors(true).try_get_matches().ok();
    if let Some(path) = early.as_ref().and_then(|matches| matches.get_one::<PathBuf>(CONFIG)) {
        let file =
            read(path, &command).with_context(|| format!("cannot use the settings in {}", path.display()))?;
        command = with_defaults(command, &file);
    }
    Ok(T::from_arg_matches(&command.get_matches())?)
}

fn variable(flag: &str) -> String {
    format!("{VARIABLE_PREFIX}{}", flag.to_uppercase().replace('-', "_"))
}

/// The flags of `command` and of all the commands under it.
fn flags(command: &Command) -> Vec<&str> {
    command
        .get_arguments()
        .filter_map(Arg::get_long)
        .chain(command.get_subcommands().flat_map(flags))
        .collect()
}

fn with_variables(command: Command) -> Command {
    let with_variable = |arg: Arg| match arg.get_long().map(variable) {
        Some(name) => arg.env(name).hide_env(true),
        None => arg,
    };
    command.mut_args(with_variable).mut_subcommands(with_variables)
}

fn check_variables(command: &Command) -> Result<()> {
    let known: Vec<_> = flags(command).into_iter().map(variable).collect();
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if name.starts_with(VARIABLE_PREFIX) && !known.contains(&name) && name != TOKEN_VARIABLE {
            bail!("the environment variable {name} is not a setting; --help lists them");
        }
    }
    Ok(())
}

fn read(path: &Path, command: &Command) -> Result<Table> {
    let file = std::fs::read_to_string(path)?.parse()?;
    check_keys(command, &file)?;
    Ok(file)
}

fn check_keys(command: &Command, table: &Table) -> Result<()> {
    for (key, value) in table {
        match (value, command.find_subcommand(key)) {
            (Value::Table(table), Some(subcommand)) => check_keys(subcommand, table)?,
            (Value::Table(_), None) => bail!("[{key}] is not a command of `{command}`"),
            _ if key != CONFIG && flags(command).contains(&key.as_str()) => {}
            _ => bail!("`{key}` is not a setting of `{command}`; --help lists them"),
        }
    }
    Ok(())
}

/// Makes the file's values the defaults, which leaves clap to check them and to let all else override them.
fn with_defaults(command: Command, table: &Table) -> Command {
    let with_default = |arg: Arg| match arg.get_long().and_then(|flag| table.get(flag)) {
        None | Some(Value::Table(_)) => arg,
        Some(Value::Array(values)) => arg.required(false).default_values(values.iter().map(text)),
        Some(value) => arg.required(false).default_value(text(value)),
    };
    command.mut_args(with_default).mut_subcommands(|subcommand| {
        let mut inherited = table.clone();
        inherited.retain(|_, value| !value.is_table());
        inherited
            .extend(table.get(subcommand.get_name()).and_then(Value::as_table).cloned().unwrap_or_default());
        with_defaults(subcommand, &inherited)
    })
}

fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), String::from)
}
