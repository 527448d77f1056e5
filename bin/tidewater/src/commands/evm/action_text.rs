//! Says in words what each call of an action does.

use indicatif::HumanCount;
use tidewater_agent::sealer::{ActionCall, LaneEpoch, Listing};
use tidewater_evm::Address;
use tidewater_protocol::{LaneState, Register};

pub fn describe_call(register: &Register, call: &ActionCall) -> String {
    let name = |peer| register.ledger_name(peer);
    let asset_name = |asset| register.asset(asset).map_or("an unknown asset", |it| &it.name);
    let lane = |peer| format!("the lane from {}", name(peer));
    let trust = |LaneEpoch { era, epoch, committee, .. }| {
        format!("committee {committee} of era {era} and epoch {epoch}")
    };
    match *call {
        ActionCall::CheckDeadline { deadline_ms } => {
            format!("fail after the Unix time {deadline_ms} ms")
        }
        ActionCall::OpenLane { peer, ref terms } => {
            format!("open the lanes with {}, under {}", name(peer), trust(terms.epoch))
        }
        ActionCall::ListAsset(Listing { ref name, decimals, .. }) => {
            format!("create a token for {name}, with {decimals} decimals")
        }
        ActionCall::RetireAsset(asset) => {
            format!(
                "end all payments in {}, so that this ledger's recovery can give its id to another asset",
                asset_name(asset)
            )
        }
        ActionCall::MoveAsset { asset, successor, .. } => {
            format!(
                "give the token, positions and claims of the retired asset {asset} to {}",
                asset_name(successor)
            )
        }
        ActionCall::SetCap { peer, asset, cap } => {
            format!("set the cap of {} to {}", lane(peer), register.money(asset, cap))
        }
        ActionCall::SetBudget { peer, budget } => {
            let (bytes, fuel) = (HumanCount(budget.bytes_per_s), HumanCount(budget.fuel_per_s));
            format!("accept {bytes} bytes and {fuel} fuel a second on {}", lane(peer))
        }
        ActionCall::SetWindow { peer, always_binds: true } => {
            format!("make senders on {} wait at the lane's window during an outage", name(peer))
        }
        ActionCall::SetWindow { peer, .. } => {
            format!("let {} queue messages during an outage", name(peer))
        }
        ActionCall::SetPaused { peer, is_paused: true } => format!("pause {}", lane(peer)),
        ActionCall::SetPaused { peer, .. } => format!("resume {}", lane(peer)),
        ActionCall::PayOut { peer, claim, asset, to, amount } => {
            let (amount, to) = (register.money(asset, amount), Address::from(to));
            format!("settle claim {claim} of {} by paying {amount} to {to}", lane(peer))
        }
        ActionCall::Dismiss { peer, ref claims } => {
            let (first, last) = (claims.start, claims.end.saturating_sub(1));
            format!("dismiss claims {first} through {last} of {}, for good", lane(peer))
        }
        ActionCall::AnnounceLimits { peer, .. } => format!("announce the limits of {}", lane(peer)),
        ActionCall::LiftStop { peer } => {
            format!(
                "lift the stop of {}, against which the sealers have logged no evidence",
                lane(peer)
            )
        }
        ActionCall::Reopen { peer, ref leaves } => {
            format!(
                "remember {} applied messages of {}, so that none is applied twice",
                leaves.len(),
                lane(peer)
            )
        }
        ActionCall::Adopt { peer, epoch, from, .. } => {
            format!("resume {} at message {}, under {}", lane(peer), from.size, trust(epoch))
        }
        ActionCall::SetState { peer, state: LaneState::Closed } => {
            format!("close the lanes with {}, for good", name(peer))
        }
        ActionCall::SetState { peer, state: LaneState::Open } => {
            format!("allow new messages to {}", name(peer))
        }
        ActionCall::SetState { peer, .. } => format!("refuse new messages to {}", name(peer)),
        ActionCall::ClaimUnsettled { peer, transfer, account, asset, amount } => {
            let (amount, sender) = (register.money(asset, amount), Address::from(account));
            format!("give {sender} a claim of {amount}, for transfer {transfer} to {}", name(peer))
        }
        ActionCall::Other(ref calldata) => format!("make a call of {} bytes", calldata.len()),
    }
}
