//! Scenarios, load, faults, attackers, audit and simulation.

pub mod scenario;
pub mod seed;
