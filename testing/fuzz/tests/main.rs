//! Hostile input, and what it costs.

mod costs;
mod gateway;
mod seeded;
