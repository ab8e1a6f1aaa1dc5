//! Joining and dividing positions, which needs no cluster.

use anabranch_model::{Result, Token};
use pyo3::prelude::*;

use crate::error::exception;
use crate::number::Number;

#[pyfunction]
pub fn join_positions(positions: Vec<String>) -> PyResult<String> {
    let tokens: Result<Vec<Token>> = positions.iter().map(|text| text.parse()).collect();
    Ok(tokens.and_then(|tokens| Token::join(&tokens)).map_err(exception)?.to_string())
}

#[pyfunction]
pub fn divide_position(position: &str, shares: Number<u32>) -> PyResult<Vec<String>> {
    let parts = position.parse().and_then(|token: Token| token.divide(shares.0)).map_err(exception)?;
    Ok(parts.iter().map(Token::to_string).collect())
}
