//! Scenarios, load, faults, attackers, audit and simulation.

pub mod attack;
pub mod audit;
pub mod bench;
pub mod faults;
pub mod figures;
pub mod load;
pub mod record;
pub mod scenario;
pub mod seed;
