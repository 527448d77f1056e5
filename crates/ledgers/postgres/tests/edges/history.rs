//! A ledger whose steps are recorded, with the faults that the table of cases and the search give it.

use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use tidewater_connector::api::{
    CommitRequest, Connector, DescribeRequest, Numbered, OpenGateRequest, Outgoing, Settled,
};
use tidewater_postgres::{Login, ServerPrograms};

use crate::fixture::{Agent, Ledger, run, taking, try_run};

pub struct History {
    pub ledger: Ledger,
    pub journal: Vec<CommitRequest>,
    /// The sequence number of the next message.
    sent: u64,
}

impl History {
    pub async fn start() -> Self {
        Self { ledger: Ledger::start().await, journal: Vec::new(), sent: 0 }
    }

    /// Takes the waiting sends, and reports them as delivered in a second step.
    pub async fn step(&mut self) {
        let (sends, start) = (self.record(taking(10_000)).await, self.sent);
        self.sent += sends.len() as u64;
        let number = |(sequence, send): (u64, &Outgoing)| Numbered {
            send: send.id,
            destination: "paris".into(),
            sequence,
        };
        let numbered = (start..).zip(&sends).map(number).collect();
        let settled = vec![Settled { destination: "paris".into(), start, before: self.sent }];
        self.record(CommitRequest { numbered, settled, ..Default::default() }).await;
    }

    async fn record(&mut self, request: CommitRequest) -> Vec<Outgoing> {
        let result = self.ledger.agent.step(request.clone()).await;
        let (step, recorded_sends) = (result.step, result.sends.clone());
        self.journal.push(CommitRequest { step, takes: Vec::new(), recorded_sends, ..request });
        result.sends
    }

    /// Repeats the steps that the database lacks, and opens the gate.
    pub async fn replay(&mut self) {
        let agent = &mut self.ledger.agent;
        let (run, last) =
            (agent.connector.describe(DescribeRequest {}).await.unwrap().run, agent.step);
        for recorded in self.journal.iter().filter(|it| it.step > last) {
            let request =
                CommitRequest { lease: agent.lease, run: run.clone(), ..recorded.clone() };
            agent.connector.replay(request).await.unwrap();
            agent.show(recorded.step).await.unwrap();
        }
        agent.connector.open_gate(OpenGateRequest { run }).await.unwrap();
    }

    /// Makes every connection anew, and takes the lease.
    pub async fn connect(&mut self) {
        let ledger = &mut self.ledger;
        ledger.owner = ledger.connect(Login::Owner).await;
        ledger.app = ledger.connect(Login::App).await;
        ledger.agent = Agent::new(ledger.server.database(Login::Agent).unwrap());
        ledger.agent.open().await.unwrap();
    }

    /// Starts the server, after a crash if it is running.
    pub async fn restart(&mut self) {
        self.ledger.process = None;
        self.ledger.process = Some(self.ledger.server.start().unwrap());
        self.connect().await;
    }

    /// Kills one backend, after which the server ends the others and recovers by itself.
    pub async fn crash_one_process(&mut self) {
        let pid = run(&self.ledger.app, "select pg_backend_pid()").await.parse().unwrap();
        kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
        // The server takes no connection between ending this one and the end of its recovery.
        while try_run(&self.ledger.owner, "select pg_sleep(0.01)").await.is_ok() {}
        self.connect().await;
    }

    pub fn dump(&self) {
        self.run_tool("pg_dump", &["--format=custom", "--file"]);
    }

    /// Restores the last dump into the running server.
    pub async fn restore_dump(&mut self) {
        self.run_tool("pg_restore", &["--clean", "--single-transaction"]);
        self.connect().await;
    }

    fn run_tool(&self, name: &str, flags: &[&str]) {
        let url = self.ledger.server.url(Login::Superuser).replace("/postgres?", "/ledger?");
        let mut tool = Command::new(ServerPrograms::find().unwrap().path(name));
        tool.args(["--dbname", &url]).args(flags).arg(self.ledger.directory.path().join("dump"));
        assert!(tool.status().unwrap().success());
    }

    pub async fn prune(&self) {
        run(&self.ledger.owner, "select tidewater_private.prune('infinity')").await;
    }
}
