//! Settings come from flags, then the environment, then a TOML file, then defaults.
//!
//! Flags are the only list of settings: `--data-dir` is also `ANABRANCH_DATA_DIR`, and `data-dir` in the file.
//! A key at the top of the file is for every command that has that flag. One in a table such as `[log-server]`
//! is for that command, and wins. A key or variable that no command knows is an error, as it is likely a typo.
//! `ANABRANCH_TOKEN` alone has no flag, because anyone on the machine can read a command line.

use std::path::{Path, PathBuf};

use anabranch_platform::text::read_file;
use anabranch_tls::TOKEN_VARIABLE;
use anyhow::{Context, Result, bail};
use clap::error::ContextKind;
use clap::{Arg, ArgMatches, Command, Parser, value_parser};
use toml::{Table, Value};

const VARIABLE_PREFIX: &str = "ANABRANCH_";
const CONFIG: &str = "config";

/// Exits, as clap does, after `--help` or a bad flag.
pub fn parse<T: Parser>() -> Result<T> {
    let config =
        Arg::new(CONFIG).long(CONFIG).global(true).value_name("FILE").help("A TOML file of settings");
    let command = with_variables(
        T::command().arg(config.value_parser(value_parser!(PathBuf)).help_heading("Common options")),
    );
    check_variables(&command)?;
    let early = command.clone().ignore_errors(true).try_get_matches().ok();
    let matches = match early.as_ref().and_then(|matches| matches.get_one::<PathBuf>(CONFIG)) {
        Some(path) => match_with_file(command, path)
            .with_context(|| format!("cannot use the settings in {}", path.display()))?,
        None => command.get_matches(),
    };
    Ok(T::from_arg_matches(&matches)?)
}

fn match_with_file(command: Command, path: &Path) -> Result<ArgMatches> {
    let error = match with_defaults(command.clone(), &read(path, &command)?).try_get_matches() {
        Ok(matches) => return Ok(matches),
        Err(error) => error,
    };
    // Flags and variables are checked before defaults, so a bad value that they do not give is the file's.
    let bad_value = |error: &clap::Error| error.get(ContextKind::InvalidValue).cloned();
    if bad_value(&error).is_none()
        || command.try_get_matches().is_err_and(|it| bad_value(&it) == bad_value(&error))
    {
        error.exit();
    }
    bail!("{}", error.to_string().trim_start_matches("error: ").trim_end())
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
    let file = read_file(path)?.parse()?;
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
