//! Plays the attacks again under rules 1, whose proofs must stay sound.

#[path = "attacks.rs"]
mod attacks;
#[path = "evidence.rs"]
mod evidence;
#[path = "light_client.rs"]
mod light_client;
#[path = "twins.rs"]
mod twins;

const RULES: tidewater_protocol::Rules = tidewater_protocol::Rules::ONE;
