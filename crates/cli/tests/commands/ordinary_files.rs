//! Files as editors, shells and spreadsheets save them.

use std::fs;

use anabranch_processes::Plan;

use crate::saved_text::forms_of;
use crate::shell::Shell;

/// The keys and payloads that `write` makes of this input, each ended by a zero byte.
fn stored(shell: &Shell, input: impl AsRef<[u8]>, flags: &str) -> Vec<u8> {
    shell.run("stream create s --segments 1");
    shell.pipe(input, &format!("write s{flags}"));
    let events = shell.pipe("", "read s -z --key-separator =");
    shell.run("stream delete s");
    events
}

#[test]
fn lines_give_the_same_events_however_they_were_saved() {
    let shell = Shell::with_streams(&[]);
    for (flags, clean, events) in [
        ("", "é\n\n \nb\rc\n", "=é\0=\0= \0=b\rc\0"),
        (" --key-separator ,", "é,10\n\n \nb,\n", "é=10\0b=\0"),
        (" --json", "{\"key\": \"é\", \"data\": 10}\n\n{\"data\": \"\"}\n", "é=10\0=\0"),
    ] {
        for input in forms_of(clean) {
            assert_eq!(String::from_utf8_lossy(&stored(&shell, &input, flags)), events, "{input:?}");
        }
    }
    assert_eq!(stored(&shell, "\u{feff}", ""), b"");
    shell.run("stream create s");
    shell.fails_with(&[4], "a,1\n\nbad\n", "write s --key-separator ,", "line 3: it has no key separator");
}

#[test]
fn text_in_any_other_form_is_refused_by_name_and_nothing_garbled_is_stored() {
    let shell = Shell::with_streams(&["s"]);
    for (input, cause) in [
        (&b"a\0\n\0b\0\n\0"[..], "UTF-16 without a byte order mark"),
        (b"\0a\0\n\0b\0\n", "UTF-16 without a byte order mark"),
        (b"\xff\xfe\0\0a\0\0\0\n\0\0\0", "UTF-32"),
        (b"caf\xe9\r\n", "not valid UTF-8"),
        (b"\xff\xfea\0b", "not valid UTF-8, or UTF-16"),
        (b"a\rb\r", "CR alone"),
        (b"a\rb\n", "CR alone"),
        (b"a\rb\r\n\r\n", "CR alone"),
    ] {
        let output = shell.output(input, "write s");
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(cause), "{input:?}: {output:?}");
    }
    assert_eq!(shell.output(b"a\nb\xe9\n", "write s").status.code(), Some(4));
    // Its characters lie across the ends of chunks.
    let long = "€😀\n".repeat(50_000);
    shell.pipe(forms_of(&long).pop().unwrap(), "write s");
    shell.pipe(format!("b\n{long}"), "write s");
    assert!(shell.run("read s") == format!("a\n{long}b\n{long}").trim_end());
}

#[test]
fn raw_and_zero_keep_every_byte_and_an_empty_raw_input_is_an_event() {
    let shell = Shell::with_streams(&[]);
    assert_eq!(stored(&shell, "", " --raw --key k"), b"k=\0");
    for input in [&b"\xef\xbb\xbfa\r\n\n"[..], b"\xff\xfeab\r"] {
        assert_eq!(stored(&shell, input, " --raw"), [b"=", input, b"\0"].concat());
        assert_eq!(stored(&shell, [input, b"\0\0"].concat(), " -z"), [b"=", input, b"\0=\0"].concat());
    }
}

#[test]
fn settings_tokens_certificates_and_positions_are_read_however_they_were_saved() {
    let shell = Shell::with_plan(&[], |plan| Plan { secure: true, ..plan });
    let path = |name: &str| shell.folder.path().join(name);
    let node = "--certs cluster/certs/localhost";
    shell.run("certs cluster/certs localhost");
    shell.run(&format!("stream create s {node}"));
    shell.pipe("1\n2\n", &format!("write s {node}"));
    shell.run(&format!("read s -n 1 --position-file position {node}"));
    let token = shell.run(&format!("token create reader --read s* {node}"));
    let text = |name: &str| fs::read_to_string(path(name)).unwrap();
    let settings =
        format!("ca = 'ca.pem'\ntoken-file = 'token'\nconnect = '{}'\n", shell.hosts.replace(',', ", "));
    let files = [
        ("settings.toml", settings),
        ("token", format!("{token}\n")),
        ("position", text("position")),
        ("ca.pem", text("cluster/certs/ca.pem")),
        ("ca.key", text("cluster/certs/ca.key")),
        ("node.pem", text("cluster/certs/localhost/node.pem")),
        ("node.key", text("cluster/certs/localhost/node.key")),
    ];
    for form in 0..forms_of("").len() {
        files.iter().for_each(|(name, clean)| fs::write(path(name), &forms_of(clean)[form]).unwrap());
        let mut read = shell.command("read s --config settings.toml --position-file position");
        let output = read.env_remove("ANABRANCH_CONNECT").output().unwrap();
        assert_eq!(output.stdout, b"2\n", "{form}: {}", String::from_utf8_lossy(&output.stderr));
        shell.run("certs . renewed");
        for certs in [".", "renewed"] {
            assert_eq!(shell.run(&format!("read s --certs {certs}")), "1\n2");
        }
    }
}

#[test]
fn a_bad_value_is_blamed_on_the_settings_file_only_if_it_is_there() {
    let shell = Shell::at("127.0.0.1:1");
    fs::write(shell.folder.path().join("bad.toml"), "wait = 'soon'").unwrap();
    shell.fails_with(&[2], "", "status --config bad.toml", "the settings in bad.toml: invalid value 'soon'");
    let said = String::from_utf8(shell.output(b"", "status --config bad.toml --wait later").stderr).unwrap();
    assert!(said.contains("invalid value 'later'") && !said.contains("bad.toml"), "{said}");
}

#[test]
fn joined_files_and_blank_rows_give_the_events_of_a_clean_file() {
    let shell = Shell::with_streams(&[]);
    for separator in [",", "\t"] {
        let input = "\u{feff}a,1\r\n,\r\n\u{feff}\u{feff}a,\u{feff}2\r\n, ,\r\n".replace(',', separator);
        assert_eq!(
            stored(&shell, input, &format!(" --key-separator {separator}")),
            "a=1\0a=\u{feff}2\0".as_bytes()
        );
    }
    assert_eq!(stored(&shell, "a\rb\n\nc", ""), b"=a\rb\0=\0=c\0");
}

const CSV: &str = " --csv --key-column card";

#[test]
fn csv_gives_the_same_events_however_it_was_delimited_quoted_and_saved() {
    let shell = Shell::with_streams(&[]);
    let events =
        concat!(r#"é={"note":"a\n\n\"b\"","card":"é"}"#, "\0", r#"007={"note":"","card":"007"}"#, "\0");
    let clean = "note,card\n\"a\n\n\"\"b\"\"\",é\n,007\n";
    let others = [
        "\"note\",\"card\"\n\"a\n\n\"\"b\"\"\",\"é\"\n\"\",\"007\"\n\"\",\"\"",
        "\n,\nnote , card\n\"a\n\n\"\"b\"\"\",é\n,\n\u{feff}note,card\n,007\n\n",
        "note,card,\n\"a\n\n\"\"b\"\"\",é,\n,007,\n",
    ];
    let delimited = [";", "\t", "|"].map(|it| clean.replace(',', it));
    let others = others.map(String::from).into_iter().chain(delimited).map(String::into_bytes);
    for input in forms_of(clean).into_iter().chain(others) {
        assert_eq!(String::from_utf8_lossy(&stored(&shell, &input, CSV)), events, "{input:?}");
    }
    let odd_header = ";card;\"sum,\nnet\"\n0; a ;1,5\n";
    assert_eq!(
        stored(&shell, odd_header, CSV),
        b"a={\"column 1\":\"0\",\"card\":\" a \",\"sum,\\nnet\":\"1,5\"}\0"
    );
}

#[test]
fn csv_loses_no_row_or_column_that_only_looks_like_a_header_or_a_name() {
    let shell = Shell::with_streams(&[]);
    for (input, events) in [
        ("card\na\ncard\n", "a={\"card\":\"a\"}\0card={\"card\":\"card\"}\0"),
        ("card,sum\r\r\na,1\r\r\n", "a={\"card\":\"a\",\"sum\":\"1\"}\0"),
        ("card,,column 2\na,1,2\n", "a={\"card\":\"a\",\"column 2_\":\"1\",\"column 2\":\"2\"}\0"),
    ] {
        assert_eq!(String::from_utf8_lossy(&stored(&shell, input, CSV)), events, "{input:?}");
    }
}

#[test]
fn a_bad_row_is_named_by_its_line_and_only_the_rows_before_it_are_stored() {
    let shell = Shell::with_streams(&["s"]);
    let (write, start) = (format!("write s{CSV}"), "card,note\na,\"1\n2\"\n");
    let bad_rows: [(&[u8], _); _] = [
        (b"b,1,2\nc,3\n", "it has 3 fields, where the header has 2"),
        (b"note,card\n1,b\n", "it is a header with the columns in another order"),
        (b" ,total\n", "its column \"card\" is empty"),
        (b"b,\"open\nc,3\n", "it has a quote that is never closed"),
        (b"b,\"5 inch\nc,\"3 inch\n", "it has text after a closing quote"),
        (b" \"b\",1\n", "it has a space before an opening quote"),
        (b"b,caf\xe9\n", "the text is not valid UTF-8"),
    ];
    for (rows, cause) in bad_rows {
        let input = [start.as_bytes(), rows].concat();
        shell.fails_with(
            &[4],
            &input,
            &write,
            &format!("stopped at event 2 (all before it are stored): line 4: {cause}"),
        );
        shell.fails(&input, &format!("{write} --atomic"), "nothing of the transaction is stored");
    }
    shell.fails(
        "Payments in May\ncard,note\n",
        &write,
        "line 1: it has no column \"card\", but [\"Payments in May\"]",
    );
    shell.fails("card,note,sum\rb,\"two\nlines\",5\rc,x,6\r", &write, "its lines end in CR alone");
    shell.fails("card,note,note\n", &write, "two columns named \"note\"");
    assert_eq!(shell.run("read s").lines().collect::<Vec<_>>(), [r#"{"card":"a","note":"1\n2"}"#; 7]);

    let resume = format!("{write} --writer w --resume");
    shell.fails_with(&[4], format!("{start}bad\n"), &resume, "line 4");
    assert_eq!(
        shell.pipe(format!("{start}b,3\n"), &resume),
        b"wrote 1 event, and skipped 1 as stored already\n"
    );
}

#[test]
fn a_line_of_json_is_stored_as_it_is_under_the_key_in_its_field() {
    let shell = Shell::with_streams(&[]);
    let lines = [
        r#"{"card": {"id": "\u00e9"}}"#,
        r#"{"card": {"id": 12345678901234567890123}}"#,
        r#"{"card.id": "c"}"#,
    ];
    let events = format!("é={}\x0012345678901234567890123={}\0c={}\0", lines[0], lines[1], lines[2]);
    for input in forms_of(&(lines.join("\n \n") + "\n")) {
        assert_eq!(String::from_utf8_lossy(&stored(&shell, &input, " --key-field card.id --json")), events);
    }
    shell.run("stream create s");
    for (line, cause) in [
        (r#"{"id": 1}"#, "it has no field \"card\""),
        (r#"{"card": null}"#, "its field \"card\" cannot be a key"),
        (r#"{"card": 1.0}"#, "its field \"card\" cannot be a key"),
        (r#"{"card": ""}"#, "its field \"card\" is empty"),
        (r#"[{"card": 1}]"#, "it is not one whole JSON object"),
        (r#"{"card": 1} {"card": 2}"#, "it is not one whole JSON object"),
    ] {
        shell.fails(format!("\n{line}\n"), "write s --key-field card", &format!("line 2: {cause}"));
    }
    assert_eq!(shell.run("read s"), "");
}
