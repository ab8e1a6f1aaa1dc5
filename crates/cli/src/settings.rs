//! Settings come from flags, then the environment, then a TOML file, then defaults.
//!
//! Flags are the only list of settings: `--data-dir` is also `ANABRANCH_DATA_DIR`, and `data-dir` in the file.
//! A key at the top of the file is for every command that has that flag. One in a table such as `[log-server]`
//! is for that command, and wins. A key or variable that no command knows is an error, as it is likely a typo.
//! `ANABRANCH_TOKEN` alone has no flag, because anyone on the machine can read a command line.
//!
//! The file's values join the command line as they are spelt, so all settings are checked together, as flags are. A value is left out if
//! something of higher rank gives the same setting, or one that conflicts with it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anabranch_model::Secret;
use anabranch_platform::text::read_file;
use anabranch_tls::TOKEN_VARIABLE;
use anyhow::{Context, Result, bail};
use clap::error::ContextKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgGroup, ArgMatches, Command, Parser, value_parser};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

const VARIABLE_PREFIX: &str = "ANABRANCH_";
const CONFIG: &str = "config";
/// A conflict with this is always an error, so that nothing turns security off in passing.
const SECURE: &str = "secure";
const TOKEN_FILE: &str = "token-file";

/// Exits, as clap does, after `--help` or a bad flag.
pub fn parse<T: Parser>() -> Result<T> {
    let config =
        Arg::new(CONFIG).long(CONFIG).global(true).value_name("FILE").help("A TOML file of settings");
    let command = with_variables(
        T::command().arg(config.value_parser(value_parser!(PathBuf)).help_heading("Common options")),
    );
    check_variables(&command)?;
    let early = command.clone().ignore_errors(true).try_get_matches().unwrap_or_default();
    let matches = match early.try_get_one::<PathBuf>(CONFIG).ok().flatten() {
        Some(path) => match_with_file(command, &early, path)
            .with_context(|| format!("cannot use the settings in {}", path.display()))?,
        None => command.try_get_matches().unwrap_or_else(|error| exit(&error)),
    };
    Ok(T::from_arg_matches(&matches)?)
}

fn exit(error: &clap::Error) -> ! {
    let message = error.to_string();
    if Secret::redact(&message) == message {
        error.exit();
    }
    crate::output::note(message.trim_end());
    std::process::exit(error.exit_code())
}

fn match_with_file(command: Command, given: &ArgMatches, path: &Path) -> Result<ArgMatches> {
    let added = flags_from_file(command.clone(), given, &read_file(path)?)?;
    let mut line = Vec::from_iter(std::env::args_os());
    let end = line.iter().position(|word| word == "--").unwrap_or(line.len());
    line.splice(end..end, added.into_iter().map(Into::into));
    command.clone().try_get_matches_from(line).or_else(|error| {
        let fault = |it: &clap::Error| (it.kind(), it.get(ContextKind::InvalidArg).cloned());
        if command.try_get_matches().is_err_and(|without_file| fault(&without_file) == fault(&error)) {
            exit(&error);
        }
        bail!("{}", error.to_string().trim_start_matches("error: ").trim_end())
    })
}

/// The file's values for the command that is being run, except those that something of higher rank overrides.
pub fn flags_from_file(mut root: Command, mut given: &ArgMatches, text: &str) -> Result<Vec<String>> {
    let file = &DeTable::parse(text)?.into_inner();
    check_keys(&root, file)?;
    root.build();
    let (mut command, mut tables) = (&root, vec![Some(file)]);
    let mut parent = command;
    while let Some((name, its_flags)) = given.subcommand() {
        parent = command;
        (command, given) = (command.find_subcommand(name).expect("it was matched"), its_flags);
        tables.insert(0, tables[0].and_then(|table| table.get(name)?.get_ref().as_table()));
    }
    let source = |arg: &Arg| {
        given
            .try_contains_id(arg.get_id().as_str())
            .ok()
            .and_then(|_| given.value_source(arg.get_id().as_str()))
    };
    let mut used =
        Vec::from_iter(command.get_arguments().filter(|arg| source(arg) > Some(ValueSource::DefaultValue)));
    let (mut decided, mut flags) =
        (BTreeSet::from_iter(used.iter().filter_map(|arg| arg.get_long())), Vec::new());
    for (distance, table) in tables.into_iter().enumerate() {
        let Some(table) = table else { continue };
        let higher = used.clone();
        for arg in command.get_arguments() {
            let Some((flag, value)) = arg.get_long().and_then(|flag| Some((flag, table.get(flag)?))) else {
                continue;
            };
            let is_overridden = flag != SECURE && higher.iter().any(|other| conflict(command, arg, other));
            // A standby's `keep-for` must not be all that makes a prune delete.
            let is_parents = distance > 0 && parent.get_arguments().any(|it| it.get_long() == arg.get_long());
            if is_parents && is_required_choice(command, arg, &higher) {
                continue;
            }
            if !value.get_ref().is_table()
                && decided.insert(flag)
                && !is_in_environment(flag)
                && !is_overridden
            {
                let words = as_flags(arg, flag, value, text)?;
                used.extend((!words.is_empty()).then_some(arg));
                flags.extend(words);
            }
        }
    }
    Ok(flags)
}

/// Whether the command requires one of several flags that include `arg`, and none of them is `given`.
fn is_required_choice(command: &Command, arg: &Arg, given: &[&Arg]) -> bool {
    let has = |group: &ArgGroup, arg: &Arg| group.get_args().any(|id| id == arg.get_id());
    command
        .get_groups()
        .any(|it| it.is_required_set() && has(it, arg) && !given.iter().any(|other| has(it, other)))
}

fn conflict(command: &Command, one: &Arg, other: &Arg) -> bool {
    let excludes = |one, other: &Arg| command.get_arg_conflicts_with(one).contains(&other);
    let has_both =
        |group: &ArgGroup| [one, other].iter().all(|arg| group.get_args().any(|id| id == arg.get_id()));
    excludes(one, other)
        || excludes(other, one)
        || command.get_groups().any(|group| has_both(group) && !group.clone().is_multiple())
}

fn as_flags(arg: &Arg, flag: &str, value: &Spanned<DeValue>, file: &str) -> Result<Vec<String>> {
    let word = |value| {
        word(arg, value, file)
            .with_context(|| format!("write each `{flag}` in quotes, as you would after --{flag}"))
    };
    let with_value = |value| Ok(format!("--{flag}={}", word(value)?));
    match value.get_ref() {
        _ if !arg.get_action().takes_values() => {
            let is_on = word(value).ok().and_then(|it| it.parse::<bool>().ok());
            let is_on = is_on.with_context(|| format!("`{flag}` must be true or false"))?;
            Ok(Vec::from_iter(is_on.then(|| format!("--{flag}"))))
        }
        DeValue::Array(values) if values.is_empty() && !arg.get_default_values().is_empty() => {
            bail!("`{flag}` is empty")
        }
        DeValue::Array(values) => values.iter().map(with_value).collect(),
        _ => Ok(vec![with_value(value)?]),
    }
}

/// As a key or a name, `1.10` is not `1.1`. So only a flag that refuses a spelling such as `1_000` gets TOML's plain one.
fn word(arg: &Arg, value: &Spanned<DeValue>, file: &str) -> Option<String> {
    let spelling = &file[value.span()];
    let alone = Command::new("").arg(Arg::new("value").value_parser(arg.get_value_parser().clone()));
    match value.get_ref() {
        DeValue::String(text) => Some(text.to_string()),
        DeValue::Array(_) | DeValue::Table(_) => None,
        _ if alone.try_get_matches_from(["", "--", spelling]).is_ok() => Some(spelling.into()),
        _ => Some(spelling.parse::<toml::Value>().map_or(spelling.into(), |plain| plain.to_string())),
    }
}

fn is_in_environment(flag: &str) -> bool {
    value_of(&variable(flag)).is_some() || flag == TOKEN_FILE && has_token_variable()
}

fn has_token_variable() -> bool {
    value_of(TOKEN_VARIABLE).is_some_and(|token| !token.is_empty())
}

/// `None` also for a variable that Kubernetes has made for a service whose name begins with `anabranch`.
fn value_of(name: &str) -> Option<OsString> {
    let value = std::env::var_os(name)?;
    let is_protocol = |word: &str| ["tcp", "udp", "sctp"].iter().any(|it| it.eq_ignore_ascii_case(word));
    let words = Vec::from_iter(name.split('_'));
    let is_link = match words[..] {
        [.., "SERVICE", "HOST"] => true,
        _ if words.windows(2).any(|pair| pair == ["SERVICE", "PORT"]) => true,
        [.., "PORT", _, protocol, "PROTO" | "PORT" | "ADDR"] | [.., "PORT", _, protocol] => {
            is_protocol(protocol)
        }
        [.., "PORT"] => value.to_string_lossy().split_once("://").is_some_and(|it| is_protocol(it.0)),
        _ => false,
    };
    (!is_link).then_some(value)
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
    // A switch that is off must neither conflict with a flag, nor stand for one that is required.
    let is_on = |arg: &Arg, name: &str| {
        value_of(name).is_some_and(|it| arg.get_action().takes_values() || it != "false")
    };
    let with_variable = |arg: Arg| match arg.get_long().map(variable) {
        // The client holds the two variables against each other, whereas a flag would win.
        _ if arg.get_long() == Some(TOKEN_FILE) && has_token_variable() => arg,
        Some(name) if is_on(&arg, &name) => arg.env(name).hide_env(true),
        _ => arg,
    };
    command.mut_args(with_variable).mut_subcommands(with_variables)
}

fn check_variables(command: &Command) -> Result<()> {
    let known: Vec<_> = flags(command).into_iter().map(variable).collect();
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if name.starts_with(VARIABLE_PREFIX)
            && !known.contains(&name)
            && name != TOKEN_VARIABLE
            && value_of(&name).is_some()
        {
            bail!("the environment variable {name} is not a setting; --help lists them");
        }
    }
    Ok(())
}

fn check_keys(command: &Command, table: &DeTable) -> Result<()> {
    for (key, value) in table {
        let key: &str = key.get_ref();
        match (value.get_ref(), command.find_subcommand(key)) {
            (DeValue::Table(table), Some(subcommand)) => check_keys(subcommand, table)?,
            (DeValue::Table(_), None) => bail!("[{key}] is not a command of `{command}`"),
            _ if key != CONFIG && flags(command).contains(&key) => {}
            _ => bail!("`{key}` is not a setting of `{command}`; --help lists them"),
        }
    }
    Ok(())
}
