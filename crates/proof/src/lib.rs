//! Messages, lane trees, certificates, evidence, and the light client that checks them.
