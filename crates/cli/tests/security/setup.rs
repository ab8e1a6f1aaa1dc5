//! Setting security up, as an operator would.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anabranch_client::{Client, Credentials, Right, Secret};
use anabranch_model::Error;
use anabranch_processes::{Node, Plan, Port, Process, Role};
use anabranch_registry::{Location, records::HostRecord};
use anabranch_tls::{CA_FILE, NodeCerts};
use anyhow::{Result, ensure};

use crate::security::rig::{BINARY, Rig, connect, contents};

/// Gives stdout, or else stderr as the error.
fn run(folder: &Path, variables: &[(&str, &str)], words: &str) -> Result<String> {
    let output =
        Command::new(BINARY).args(words.split(' ')).envs(variables.to_vec()).current_dir(folder).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim_end().into())
}

fn files_holding(path: &Path, wanted: &[u8]) -> usize {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| files_holding(&entry.path(), wanted)).sum(),
        Err(_) => {
            usize::from(fs::read(path).unwrap_or_default().windows(wanted.len()).any(|it| it == wanted))
        }
    }
}

#[test]
fn up_secure_prints_all_that_is_needed_and_tokens_are_created_listed_and_revoked() -> Result<()> {
    let (folder, port) = (tempfile::tempdir()?, Port::reserve()?);
    let folder = folder.path();
    fs::write(folder.join("small.toml"), "[log-server]\nbudget = '512MiB'")?;
    let (output, into) = std::io::pipe()?;
    let mut up = Command::new(BINARY);
    up.args(["up", "--secure", "--config=small.toml", "--listen", port.address().as_str()]);
    up.current_dir(folder).stdout(into).stderr(Stdio::null());
    let _up = Process::start(up)?;
    let lines =
        BufReader::new(output).lines().map_while(Result::ok).take_while(|line| !line.ends_with("status"));
    let lines: Vec<_> = lines.collect();
    let exports: Vec<_> =
        lines.iter().filter_map(|line| line.strip_prefix("  export ")?.split_once('=')).collect();
    let [address, ca, (_, token_file)] = exports[..] else { panic!("it printed {lines:?}") };
    assert_eq!(fs::metadata(token_file)?.permissions().mode() & 0o077, 0);

    run(folder, &exports, "stream create greetings")?;
    let token = run(folder, &exports, "token create ann --read greet*")?;
    let as_ann = [address, ca, ("ANABRANCH_TOKEN", &token)];
    let fails = |variables: &[_], words: &str, saying: &str| {
        let said = run(folder, variables, words).unwrap_err().to_string();
        assert!(said.contains(saying) && !said.contains(&token[4..]), "{said}");
    };
    run(folder, &as_ann, "read greetings")?;
    fails(&as_ann, "token list", "lacks the admin right");
    fails(&exports, "token create bob --read greet*ings", "not a valid stream name");
    run(folder, &exports, "stream create greetings-private")?;
    let narrow = run(folder, &exports, "token create bob --read greetings")?;
    let as_bob = [address, ca, ("ANABRANCH_TOKEN", &narrow)];
    run(folder, &as_bob, "read greetings")?;
    fails(&as_bob, "read greetings-private", "no right to the stream");
    assert!(run(folder, &exports, "token list")?.contains("read greetings "));
    assert!(run(folder, &exports, "token list --json")?.contains(r#""stream":"greetings""#));
    fails(&[address], "read greetings", "the cluster is secure");
    fails(&[address, as_ann[2]], "read greetings", "only sent over TLS");
    run(folder, &[], "certs other")?;
    fails(&as_ann, "read greetings --ca other/ca.pem", "TLS failed");

    let id = token.parse::<Secret>()?.hash().id();
    run(folder, &[address], &format!("token revoke {id} --certs anabranch-data/certs/localhost"))?;
    let list = run(folder, &exports, "token list")?;
    assert!(
        list.lines().any(|line| line.starts_with(&format!("{id}  ann")) && line.ends_with("revoked")),
        "{list}"
    );
    while run(folder, &as_ann, "read greetings").is_ok() {}
    fails(&as_ann, "read greetings", "revoked");
    Ok(())
}

#[test]
fn a_node_refuses_to_face_the_network_without_certs_unless_told_to() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let member = "--name=n --machine=m --registry=localhost:1";
    for role in [
        "up",
        "registry --data-dir=r",
        "file-store --data-dir=f",
        &format!("log-server --data-dir=l {member}"),
        &format!("controller {member}"),
        &format!("host --long-term=h {member}"),
    ] {
        let said = run(folder.path(), &[], &format!("{role} --listen 0.0.0.0:0")).unwrap_err();
        assert!(said.to_string().contains("or else --insecure"), "{role}: {said}");
    }
    assert_eq!(run(folder.path(), &[], "certs c a.example,10.0.0.1 b.example")?, "c/a.example\nc/b.example");
    for flag in ["--insecure", "--certs=c/b.example"] {
        let mut command = Command::new(BINARY);
        command.args(["registry", "--data-dir=r", "--listen=0.0.0.0:0", flag]).current_dir(&folder);
        Process::start_node(command)?.listening()?;
    }
    Ok(())
}

#[test]
fn a_secure_file_store_is_adjusted_only_with_certs() -> Result<()> {
    let folder = tempfile::tempdir()?;
    run(folder.path(), &[], "certs c 127.0.0.1")?;
    let mut command = Command::new(BINARY);
    command.args(["file-store", "--data-dir=f", "--certs=c/127.0.0.1"]);
    command.current_dir(&folder).stderr(Stdio::null());
    let mut store = Process::start_node(command)?;
    let set = format!("file-store set {} --outage", store.listening()?);
    assert!(run(folder.path(), &[], &set).is_err());
    run(folder.path(), &[], &format!("{set} --certs c/127.0.0.1"))?;
    run(folder.path(), &[("ANABRANCH_CERTS", "c/127.0.0.1")], &set).map(drop)
}

#[test]
fn no_secret_is_in_a_log_the_registry_or_debug_output() -> Result<()> {
    let talkative =
        |plan| Role::ALL.into_iter().fold(plan, |plan: Plan, role| plan.flag(role, "--log=trace"));
    Rig::run(
        |plan| Plan { secure: true, ..talkative(plan) },
        async |rig| {
            let (token, certs) =
                (rig.token("ann", &[(Right::Admin, "")]).await?, rig.cluster.certs.clone().unwrap());
            connect(&rig.bearing(&token), &rig.hosts()).await?.tokens().await?;
            let credentials = Credentials::new(certs.join(CA_FILE), token.clone())?;
            let folder = &rig.cluster.launcher.folder;
            fs::write(folder.join("logs/debug"), format!("{credentials:?}"))?;
            let key = fs::read_to_string(certs.join(anabranch_tls::KEY_FILE))?;
            let (text, numbers) = (token.reveal(), format!("{:?}", token.0));
            for secret in
                [&token.0, &text.as_bytes()[4..], numbers.as_bytes(), key.lines().nth(2).unwrap().as_bytes()]
            {
                assert_eq!(
                    files_holding(&folder.join("logs"), secret)
                        + files_holding(&folder.join("registry-0"), secret),
                    0
                );
            }
            assert_eq!(
                files_holding(&folder.join("registry-0"), &anabranch_model::codec::encode(&token.hash())),
                1
            );
            Ok(())
        },
    )
}

#[test]
fn nodes_speak_mutual_tls_to_etcd_and_a_token_gets_nothing_from_it() -> Result<()> {
    Rig::run(
        |plan| Plan { secure: true, etcd: true, ..plan },
        async |rig| {
            let token = rig.token("ann", &[(Right::Admin, "")]).await?;
            let client = connect(&rig.bearing(&token), &rig.hosts()).await?;
            let mut writer = client.create_stream("s", 1, Default::default()).await?.writer();
            writer.write("key", "kept").await?;
            writer.flush().await?;
            assert_eq!(contents(&client, "s").await?, ["kept"]);

            let etcd: Location = rig.cluster.launcher.registry.parse()?;
            let list = async |env| etcd.connect(&env).list::<HostRecord>().await;
            let as_node = rig.env.with_tls(rig.certs.clone());
            let (node, bearer, plain) =
                tokio::join!(list(as_node), list(rig.bearing(&token)), list(rig.env.clone()));
            assert_eq!(node?.entries.len(), 3);
            assert!(bearer.is_err() && plain.is_err());
            Ok(())
        },
    )
}

#[test]
fn revoking_a_token_or_rotating_the_keys_fails_with_the_name_of_a_host_that_has_not_confirmed() -> Result<()>
{
    Rig::secure(async |rig| {
        let id = rig.token("ann", &[(Right::Read, "")]).await?.hash().id();
        let certs = rig.cluster.certs.clone().unwrap();
        let common = format!("--connect {} --certs {}", rig.hosts()[0], certs.display());
        rig.cluster.node(Role::Host, 2).process.kill()?;
        for words in [format!("token revoke {id} {common}"), format!("node rotate-key {common}")] {
            let output = Command::new(BINARY).args(words.split(' ')).output()?;
            let said = String::from_utf8(output.stderr)?;
            assert!(said.contains("have not confirmed") && said.contains("host-2"), "{said}");
            assert_eq!((output.status.code(), output.stdout.len()), (Some(4), 0));
        }
        rig.cluster.node(Role::Host, 2).restart()?;
        rig.root.wait_until_whole(1, |_| {}).await?;
        while run(&certs, &[], &format!("token revoke {id} {common}")).is_err() {}
        Ok(())
    })
}

/// The steps are those of docs/operate/security.md.
#[test]
fn the_recovery_from_a_stolen_folder_leaves_the_thief_no_certificate_and_no_token() -> Result<()> {
    Rig::secure(async |rig| {
        let mut writer = rig.stream("payments").await?.writer();
        writer.write("key", "kept").await?.await?;
        let made = rig.token("thief", &[(Right::Admin, "")]).await?;
        let collected = rig.token("ann", &[(Right::Write, "payments")]).await?;

        let (folder, registry) = (rig.cluster.launcher.folder.clone(), rig.cluster.launcher.registry.clone());
        rig.cluster.nodes.iter_mut().try_for_each(|node| node.process.kill())?;
        fs::remove_dir_all(folder.join("certs"))?;
        run(&folder, &[], "certs certs localhost")?;
        rig.cluster.node(Role::Registry, 0).restart()?;
        let said =
            run(&folder, &[], &format!("token revoke-all --registry {registry} --certs certs/localhost"))?;
        assert!(said.starts_with("revoked 2 tokens"), "{said}");
        rig.cluster
            .nodes
            .iter_mut()
            .filter(|node| node.role != Role::Registry)
            .try_for_each(Node::restart)?;
        let common = format!("--connect {} --certs certs/localhost", rig.cluster.hosts());
        run(&folder, &[], &format!("node wait {common}"))?;
        while run(&folder, &[], &format!("node rotate-key {common}")).is_err() {}
        let new = run(&folder, &[], &format!("token create ann --read payments* {common}"))?.parse()?;

        let stolen = rig.certs.replace(NodeCerts::load(&folder.join("certs/localhost"))?);
        for host in rig.hosts() {
            assert!(rig.env.with_tls(stolen.clone()).connect(&host).await.is_err());
            for token in [&made, &collected] {
                let (env, hosts) = (rig.bearing(token), [host.clone()]);
                let thief = Client::connect_with(&env, &hosts, Default::default()).await;
                assert!(matches!(thief, Err(Error::Denied(_))));
            }
        }
        assert_eq!(contents(&connect(&rig.bearing(&new), &rig.hosts()).await?, "payments").await?, ["kept"]);
        Ok(())
    })
}

#[test]
fn a_token_in_the_environment_is_never_passed_over_for_one_in_a_file_unless_a_flag_says_so() -> Result<()> {
    Rig::secure(async |rig| {
        let (ann, ops) =
            (rig.token("ann", &[(Right::Write, "")]).await?, rig.token("ops", &[(Right::Admin, "")]).await?);
        for (name, text) in
            [("ann", ann.reveal()), ("ops", ops.reveal()), ("s.toml", "token-file = 'ops'".into())]
        {
            fs::write(rig.cluster.launcher.folder.join(name), text)?;
        }
        for (script, complaint) in [
            ("anabranch token list --config s.toml", Some("this token of ann lacks")),
            ("ANABRANCH_TOKEN_FILE=ops anabranch token list", Some("different tokens")),
            ("ANABRANCH_TOKEN_FILE=ann anabranch token list", Some("this token of ann lacks")),
            ("ANABRANCH_TOKEN= anabranch token list --config s.toml", None),
            ("ANABRANCH_TOKEN_FILE=absent anabranch token list --token-file ops", None),
        ] {
            let output = rig.shell(script).env("ANABRANCH_TOKEN", ann.reveal()).output()?;
            let said = String::from_utf8(output.stderr)?;
            assert!(complaint.map_or(output.status.success(), |it| said.contains(it)), "{script}: {said}");
        }
        Ok(())
    })
}
