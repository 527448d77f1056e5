//! Scenarios, load, faults, attackers, audit and simulation.

pub mod attack;
pub mod faults;
pub mod scenario;
pub mod seed;
