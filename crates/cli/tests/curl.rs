//! Requests, made by the real curl.

use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::Value;

#[derive(Debug)]
pub struct Reply {
    /// 0 if there was no answer.
    pub status: u16,
    pub content_type: String,
    pub text: String,
}

impl Reply {
    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }
}

pub fn get(url: &str) -> Reply {
    curl(&[url], b"")
}

/// `arguments` include the URL.
pub fn curl(arguments: &[&str], body: &[u8]) -> Reply {
    let mut command = Command::new("curl");
    command
        .args(["--no-progress-meter", "--noproxy", "*", "-m", "120", "-w", "\n%{http_code} %{content_type}"])
        .args(arguments);
    command.args((!body.is_empty()).then_some(["--data-binary", "@-"]).into_iter().flatten());
    let mut curl =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    curl.stdin.take().unwrap().write_all(body).unwrap();
    let output = String::from_utf8(curl.wait_with_output().unwrap().stdout).unwrap();
    let (text, trailer) = output.rsplit_once('\n').unwrap();
    let (status, content_type) = trailer.split_once(' ').unwrap();
    Reply { status: status.parse().unwrap(), content_type: content_type.into(), text: text.into() }
}
