//! Every argument of every command, on the command line and in a settings file. No command is run.

use std::sync::LazyLock;

use anabranch_cli::event_format::FormatArgs;
use anabranch_cli::{commands, settings};
use clap::{Arg, Args, Command, FromArgMatches, Subcommand};

use crate::Dice;
use crate::texts::garble;

/// One or two for each kind of value, at the end of its range.
const VALUES: [&str; 20] = [
    "",
    "18446744073709551615",
    "ffffffffffffffff",
    "15.99999999999999999999EiB",
    "0.5 kB",
    "10000y",
    "1ns",
    "10000y ago",
    "9999-12-31T23:59:59Z",
    "0..100000000",
    "1..4294967295",
    "4294967294/4294967295",
    "streams=18EB",
    "name=value",
    "state~g~s@ann*",
    "a:1,[::1]:65535",
    "etcd://a:1/p",
    "s3://b/p",
    "container-4294967295",
    "off",
];
const TOML_VALUES: [&str; 8] = [
    "true",
    "0x7fff_ffff_ffff_ffff",
    "-1e308",
    "nan",
    "9999-12-31 23:59:60Z",
    "[]",
    "[1, ['a']]",
    "[{a = 1}]",
];

static ROOT: LazyLock<Command> =
    LazyLock::new(|| commands::Command::augment_subcommands(Command::new("anabranch")));
/// Each with the words that name its command.
static ARGUMENTS: LazyLock<Vec<(Vec<&str>, &Arg)>> = LazyLock::new(|| arguments(&ROOT, &[]));

fn arguments<'a>(command: &'a Command, above: &[&'a str]) -> Vec<(Vec<&'a str>, &'a Arg)> {
    let path = [above, &[command.get_name()]].concat();
    // The parser of --certs opens the folder that it is given.
    let own =
        command.get_arguments().filter(|arg| arg.get_long() != Some("certs")).map(|arg| (path.clone(), arg));
    own.chain(command.get_subcommands().flat_map(|it| arguments(it, &path))).collect()
}

pub fn settings(mut dice: Dice) {
    let (path, arg) = dice.pick(&ARGUMENTS);
    let mut alone = Command::new("").arg(Arg::new("value").value_parser(arg.get_value_parser().clone()));
    for value in VALUES {
        alone.try_get_matches_from_mut(["", "--", &garble(&mut dice, &[value])]).ok();
    }

    let value =
        if dice.one_in(3) { format!("{:?}", dice.pick(&VALUES)) } else { garble(&mut dice, &TOML_VALUES) };
    let table = if dice.one_in(2) { format!("[{}]", path[1..].join(".")) } else { String::new() };
    let file = garble(&mut dice, &[&format!("{table}\n{} = {value}", arg.get_long().unwrap_or("json"))]);
    let given = ROOT.clone().ignore_errors(true).try_get_matches_from(&path).unwrap_or_default();
    if let Ok(flags) = settings::flags_from_file(ROOT.clone(), &given, &file) {
        assert!(flags.iter().all(|flag| flag.starts_with("--") && flag != "--"), "{flags:?}");
    }
    keyed_line(&mut dice);
}

fn keyed_line(dice: &mut Dice) {
    let (separator, line) = (garble(dice, &[",", " ", "é"]), garble(dice, &["a,é b", ",, "]));
    let words = ["", &format!("--key-separator={separator}")];
    let command = FormatArgs::augment_args(Command::new("").arg(Arg::new("json").long("json")));
    let Ok(args) = command.try_get_matches_from(words).and_then(|it| FormatArgs::from_arg_matches(&it))
    else {
        return;
    };
    let format = args.format(false);
    if let (false, Ok(given)) = (format.is_filler(line.as_bytes()), format.parse(line.as_bytes())) {
        assert_eq!(
            [&given.key.expect("it has a key"), separator.as_bytes(), &given.payload].concat(),
            line.as_bytes()
        );
    }
}
