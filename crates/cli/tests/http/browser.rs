//! A headless Chromium, driven over WebDriver.

use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use anabranch_processes::{Port, Process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::curl::{curl, get};
use crate::http::wait_until;

const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
    --disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1400,1000";

pub struct Browser {
    session: String,
    _driver: (Process, Port, TempDir),
}

impl Browser {
    pub fn open(url: &str) -> Self {
        let (port, profile) = (Port::reserve().unwrap(), TempDir::new().unwrap());
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={}", port.address().as_str().rsplit_once(':').unwrap().1));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        let (process, driver) = (Process::start(command).unwrap(), format!("http://{}", port.address()));
        wait_until("chromedriver", || get(&format!("{driver}/status")).status == 200);

        let mut flags: Vec<_> = FLAGS.split(' ').map(String::from).collect();
        flags.push(format!("--user-data-dir={}", profile.path().display()));
        // Chromium's sandbox refuses to run as root.
        flags.extend((profile.path().metadata().unwrap().uid() == 0).then(|| "--no-sandbox".into()));
        let wanted = json!({ "acceptInsecureCerts": true, "goog:chromeOptions": { "args": flags } });
        let session =
            post(&format!("{driver}/session"), &json!({ "capabilities": { "alwaysMatch": wanted } }));
        let session = format!("{driver}/session/{}", session["sessionId"].as_str().unwrap());
        post(&format!("{session}/url"), &json!({ "url": url }));
        Self { session, _driver: (process, port, profile) }
    }

    pub fn evaluate(&self, expression: &str) -> Value {
        let script = json!({ "script": format!("return {expression}"), "args": [] });
        post(&format!("{}/execute/sync", self.session), &script)
    }

    pub fn count(&self, selector: &str) -> u64 {
        self.evaluate(&format!("document.querySelectorAll('{selector}').length")).as_u64().unwrap()
    }

    /// Waits until an element shows `text`. Table cells are parted by tabs.
    #[track_caller]
    pub fn sees(&self, selector: &str, text: &str) {
        let expression = format!("document.querySelector('{selector}')?.innerText ?? ''");
        wait_until(&format!("{text:?} in {selector}"), || {
            self.evaluate(&expression).as_str().unwrap().contains(text)
        });
    }

    /// Exceptions, failed requests, and whatever the page was forbidden to fetch.
    pub fn errors(&self) -> Value {
        post(&format!("{}/se/log", self.session), &json!({ "type": "browser" }))
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() {
            _ = Command::new("curl").args(["-s", "-m5", &format!("{}/source", self.session)]).status();
        }
        curl(&["-X", "DELETE", &self.session], b"");
    }
}

fn post(url: &str, body: &Value) -> Value {
    let reply = curl(&[url], body.to_string().as_bytes());
    assert_eq!(reply.status, 200, "{reply:?}");
    reply.json()["value"].take()
}
