//! Ordinary files as events: CSV and JSON lines, in which one column or field is the key.

mod csv;
mod json_line;

use anabranch_http::json::Given;
use anyhow::{Context, Result};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;

const OTHER_FORMS: [&str; 5] = ["key", "key_separator", "tombstones", "zero", "raw"];

#[derive(Args)]
pub struct KeyedArgs {
    /// The input is CSV, and its first row names the columns. Each other row is stored as a JSON object of strings
    #[arg(long, requires = "key_column", conflicts_with_all = OTHER_FORMS, conflicts_with = "key_field")]
    csv: bool,

    /// With --csv, the column that has each event's key
    #[arg(long, requires = "csv", conflicts_with_all = OTHER_FORMS, conflicts_with = "key_field", value_name = "NAME")]
    key_column: Option<String>,

    /// Each line is a JSON object, which is stored as it is. This field has its key, as in `card` or `card.id`
    #[arg(long, conflicts_with_all = OTHER_FORMS, value_parser = NonEmptyStringValueParser::new(), value_name = "PATH")]
    key_field: Option<String>,
}

pub enum Keyed<'a> {
    Csv(Box<csv::Rows<'a>>),
    JsonLines { key_path: &'a str },
}

impl KeyedArgs {
    pub fn parser(&self) -> Option<Keyed<'_>> {
        let rows = self.key_column.as_deref().map(|column| Keyed::Csv(csv::Rows::new(column).into()));
        rows.or(self.key_field.as_deref().map(|key_path| Keyed::JsonLines { key_path }))
    }

    pub fn is_given(&self) -> bool {
        self.csv || self.key_field.is_some()
    }
}

impl Keyed<'_> {
    /// Gives the event that this line ends, if it ends one.
    pub fn parse<'r>(&mut self, line: &'r [u8], number: u64) -> Result<Option<Given<'r>>> {
        match self {
            Self::Csv(rows) => rows.push(line, number),
            Self::JsonLines { .. } if line.trim_ascii().is_empty() => Ok(None),
            Self::JsonLines { key_path } => {
                json_line::parse(line, key_path).map(Some).with_context(|| format!("line {number}"))
            }
        }
    }

    pub fn finish(&self) -> Result<()> {
        match self {
            Self::Csv(rows) => rows.finish(),
            Self::JsonLines { .. } => Ok(()),
        }
    }
}
