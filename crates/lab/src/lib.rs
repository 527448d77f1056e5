//! Scenarios, load, faults, attackers, audit and simulation.
