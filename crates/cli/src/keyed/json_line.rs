//! A line of JSON, whose key is one of its fields.

use std::collections::BTreeMap;

use anabranch_http::json::Given;
use anyhow::{Context, Result, bail, ensure};
use serde_json::value::RawValue;

/// The values stay text, so that a long number keeps all its digits.
type Fields<'a> = BTreeMap<String, &'a RawValue>;

pub fn parse<'r>(line: &'r [u8], key_path: &str) -> Result<Given<'r>> {
    const ADVICE: &str = "it is not one whole JSON object; give one on each line, as `jq -c` does";
    let line = line.trim_ascii();
    ensure!(line.starts_with(b"{"), ADVICE);
    let fields = serde_json::from_slice(line).context(ADVICE)?;
    let value = find(&fields, key_path).with_context(|| format!("it has no field {key_path:?}"))?.get();
    let key = if value.starts_with('"') {
        serde_json::from_str::<String>(value)
            .with_context(|| format!("its field {key_path:?} is not text"))?
    } else if value.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()) {
        value.into()
    } else {
        bail!("its field {key_path:?} cannot be a key, since it is neither a string nor a whole number");
    };
    ensure!(!key.is_empty(), "its field {key_path:?} is empty, so it has no key");
    Ok(Given { key: Some(key.into_bytes().into()), payload: line.into(), ..Given::default() })
}

/// A field whose own name has the dots comes first.
fn find<'a>(fields: &Fields<'a>, path: &str) -> Option<&'a RawValue> {
    fields.get(path).copied().or_else(|| {
        let (outer, rest) = path.split_once('.')?;
        find(&serde_json::from_str(fields.get(outer)?.get()).ok()?, rest)
    })
}
