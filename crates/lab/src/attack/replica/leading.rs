//! Makes an attacking replica its ledger's leader as soon as it has caught up.
//! If a scenario gives a term length, every term then ends that soon, so the attacker leads in turn.
//!
//! A real attacker would have to wait for its term, which can take hours. The bench has every key,
//! so it stands in for that wait by complaining in the names of the honest replicas.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_proof::{Encode, SigningKey, faults};
use tidewater_replica::frame::Frame;
use tidewater_replica::{Config, Front, Links, Replica, Term};
use tidewater_wire::tonic::service::Routes;
use tidewater_wire::{Class, Contact, Dialer, Mesh, Network, NodeName, keyfile};

const REPEAT: Duration = Duration::from_millis(20);

/// A front whose replica is handed the next term.
pub struct Leading<F> {
    pub front: F,
    pub handover: Option<Handover>,
}

#[derive(Clone)]
pub struct Handover {
    me: u16,
    replicas: Vec<Contact>,
    /// The f + 1 replicas in whose names it complains.
    complainers: Vec<(u16, SigningKey)>,
    term_length: Option<Duration>,
}

impl Handover {
    /// `file` is the attacker's configuration. Those of its peers must lie beside it.
    pub fn new(
        file: &Path,
        network: &Network,
        key: &SigningKey,
        term_length: Option<Duration>,
    ) -> Result<Self> {
        let ledger = Config::load(file)?.ledger;
        let replicas = network.replica_contacts(ledger);
        let me = replicas.iter().position(|it| it.identity == key.verifying_key());
        let me = me.context("the key is not one of the ledger's")? as u16;
        let complainer = |index| {
            let name = NodeName::Replica(ledger, index).to_string().replace('/', "-");
            let config = Config::load(&file.with_file_name(name + ".toml"))?;
            Ok((index, keyfile::read_signing_key(&config.key)?))
        };
        let others = (0..).filter(|index| *index != me).take(faults(replicas.len()) + 1);
        let complainers = others.map(complainer).collect::<Result<_>>()?;
        Ok(Self { me, replicas, complainers, term_length })
    }
}

impl<F: Front> Front for Leading<F> {
    fn links(&self, mesh: Mesh) -> Arc<dyn Links> {
        self.front.links(mesh)
    }

    fn routes(&self, replica: Replica) -> Routes {
        if let Some(handover) = self.handover.clone() {
            tokio::spawn(handover.run(replica.clone()));
        }
        self.front.routes(replica)
    }
}

impl Handover {
    async fn run(self, replica: Replica) {
        let Self { me, replicas, complainers, term_length } = self;
        let link =
            |(index, key): &(u16, _)| Mesh::start(&Dialer::new(key), replicas.clone(), *index).0;
        let meshes = Vec::from_iter(complainers.iter().map(link));
        let mut tip = replica.tip();
        let term = || replica.tip().borrow().as_ref().map(|tip| Term::of(tip.block.view));
        let Some(now) = tip.wait_for(Option::is_some).await.map(drop).ok().and_then(|()| term())
        else {
            return;
        };

        let mut last = now;
        while (Term { number: last.number + 1 }).leader(replicas.len()) != me {
            last.number += 1;
        }
        loop {
            while term() <= Some(last) {
                for (mesh, peer) in
                    meshes.iter().flat_map(|mesh| (0..replicas.len()).map(move |it| (mesh, it)))
                {
                    mesh.send(peer as u16, Class::Urgent, Frame::Complaint(last).to_bytes());
                }
                tokio::time::sleep(REPEAT).await;
            }
            let Some(length) = term_length else { return };
            tokio::time::sleep(length).await;
            last = term().unwrap_or(last);
        }
    }
}
