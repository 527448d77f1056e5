//! Converts actions to and from the calldata of `IActions`.

use alloy::primitives::aliases::U96;
use alloy::sol_types::SolInterface;
use tidewater_agent::sealer::{Action, ActionCall, LaneEpoch, LaneTerms, Listing};
use tidewater_evm::abi::Actions::{self, ActionsCalls};
use tidewater_evm::abi::Council;
use tidewater_evm::{Address, B256, Bytes, SolCall};
use tidewater_protocol::{
    AssetId, Budget, Decode, Digest, Epoch, Era, LaneState, LedgerId, Sequence, TreeHead,
};

pub(crate) fn encode_action(action: &Action) -> Council::Action {
    Council::Action {
        lanes: action.lanes.iter().map(|it| it.0).collect(),
        nonce: action.nonce,
        submission: Bytes(action.submission.clone()),
        calls: action.calls.iter().map(encode).collect(),
    }
}

/// Takes the `Action` of any contract's bindings.
pub(crate) fn decode_action(action: impl Into<(Vec<u16>, u64, Bytes, Vec<Bytes>)>) -> Action {
    let (lanes, nonce, submission, calls) = action.into();
    let calls =
        calls.into_iter().map(|it| decode(&it).unwrap_or(ActionCall::Other(it.0))).collect();
    Action {
        lanes: lanes.into_iter().map(LedgerId).collect(),
        nonce,
        submission: submission.0,
        calls,
    }
}

fn encode(call: &ActionCall) -> Bytes {
    // The host takes no greater amount.
    let short = U96::saturating_from::<u128>;
    Bytes::from(match call.clone() {
        ActionCall::CheckDeadline { deadline_ms } => {
            Actions::checkDeadlineCall::new((deadline_ms,)).abi_encode()
        }
        ActionCall::OpenLane { peer, terms } => {
            let terms = Actions::LaneTerms {
                epoch: encode_epoch(terms.epoch),
                maxClockSkewMs: terms.max_clock_skew_ms,
                maxPayload: terms.max_payload,
                maxFuel: terms.max_fuel,
                inboundBudget: encode_budget(terms.inbound_budget),
                outboundBudget: encode_budget(terms.outbound_budget),
                firstCap: short(terms.first_cap),
                firstAssets: terms.first_assets,
                isPaused: terms.is_paused,
            };
            Actions::openLaneCall::new((peer.0, terms)).abi_encode()
        }
        ActionCall::ListAsset(Listing { asset, name, decimals, is_home, opening_locked }) => {
            let listing = Actions::Listing {
                asset: asset.0,
                token: Address::ZERO,
                unit: 1,
                isHome: is_home,
                openingLocked: opening_locked,
                symbol: name.clone(),
                name,
                decimals,
            };
            Actions::listAssetCall::new((listing,)).abi_encode()
        }
        ActionCall::RetireAsset(asset) => Actions::retireAssetCall::new((asset.0,)).abi_encode(),
        ActionCall::MoveAsset { asset, successor, ledgers } => {
            Actions::moveAssetCall::new((asset.0, successor.0, ledgers)).abi_encode()
        }
        ActionCall::SetCap { peer, asset, cap } => {
            Actions::setCapCall::new((peer.0, asset.0, short(cap))).abi_encode()
        }
        ActionCall::SetBudget { peer, budget } => {
            Actions::setBudgetCall::new((peer.0, encode_budget(budget))).abi_encode()
        }
        ActionCall::SetWindow { peer, always_binds } => {
            Actions::setWindowCall::new((peer.0, always_binds)).abi_encode()
        }
        ActionCall::SetPaused { peer, is_paused } => {
            Actions::setPausedCall::new((peer.0, is_paused)).abi_encode()
        }
        ActionCall::PayOut { peer, claim, asset, to, amount } => {
            Actions::payOutCall::new((peer.0, claim, asset.0, to.into(), short(amount)))
                .abi_encode()
        }
        ActionCall::Dismiss { peer, claims } => {
            Actions::dismissCall::new((peer.0, claims.start, claims.end)).abi_encode()
        }
        ActionCall::AnnounceLimits { peer, assets } => {
            Actions::announceLimitsCall::new((peer.0, assets.start, assets.end)).abi_encode()
        }
        ActionCall::LiftStop { peer } => Actions::liftStopCall::new((peer.0,)).abi_encode(),
        ActionCall::Reopen { peer, leaves } => {
            Actions::reopenCall::new((peer.0, leaves.iter().map(|it| it.0.into()).collect()))
                .abi_encode()
        }
        ActionCall::Adopt { peer, applied_root, epoch, from, disclaims } => {
            let from = Actions::TreeHead { size: from.size, root: from.root.0.into() };
            let arguments = (peer.0, applied_root.0.into(), encode_epoch(epoch), from, disclaims);
            Actions::adoptCall::new(arguments).abi_encode()
        }
        ActionCall::SetState { peer, state } => {
            Actions::setStateCall::new((peer.0, state as u8)).abi_encode()
        }
        ActionCall::ClaimUnsettled { peer, transfer, account, asset, amount } => {
            let arguments = (peer.0, transfer.0, account.into(), asset.0, short(amount));
            Actions::claimUnsettledCall::new(arguments).abi_encode()
        }
        ActionCall::Other(calldata) => calldata.into(),
    })
}

fn decode(calldata: &[u8]) -> Option<ActionCall> {
    Some(match ActionsCalls::abi_decode(calldata).ok()? {
        ActionsCalls::checkDeadline(it) => {
            let (deadline_ms,) = it.into();
            ActionCall::CheckDeadline { deadline_ms }
        }
        ActionsCalls::openLane(Actions::openLaneCall { peer, terms }) => {
            let terms = LaneTerms {
                epoch: decode_epoch(terms.epoch),
                max_clock_skew_ms: terms.maxClockSkewMs,
                max_payload: terms.maxPayload,
                max_fuel: terms.maxFuel,
                inbound_budget: decode_budget(&terms.inboundBudget),
                outbound_budget: decode_budget(&terms.outboundBudget),
                first_cap: terms.firstCap.to(),
                first_assets: terms.firstAssets,
                is_paused: terms.isPaused,
            };
            ActionCall::OpenLane { peer: LedgerId(peer), terms }
        }
        ActionsCalls::listAsset(Actions::listAssetCall { listing }) => {
            ActionCall::ListAsset(Listing {
                asset: AssetId(listing.asset),
                name: listing.symbol,
                decimals: listing.decimals,
                is_home: listing.isHome,
                opening_locked: listing.openingLocked,
            })
        }
        ActionsCalls::retireAsset(it) => {
            let (asset,) = it.into();
            ActionCall::RetireAsset(AssetId(asset))
        }
        ActionsCalls::moveAsset(it) => {
            let (asset, successor, ledgers) = it.into();
            ActionCall::MoveAsset { asset: AssetId(asset), successor: AssetId(successor), ledgers }
        }
        ActionsCalls::setCap(it) => ActionCall::SetCap {
            peer: LedgerId(it.peer),
            asset: AssetId(it.asset),
            cap: it.cap.to(),
        },
        ActionsCalls::setBudget(it) => {
            ActionCall::SetBudget { peer: LedgerId(it.peer), budget: decode_budget(&it.budget) }
        }
        ActionsCalls::setWindow(it) => {
            ActionCall::SetWindow { peer: LedgerId(it.peer), always_binds: it.alwaysBinds }
        }
        ActionsCalls::setPaused(it) => {
            ActionCall::SetPaused { peer: LedgerId(it.peer), is_paused: it.isPaused }
        }
        ActionsCalls::payOut(it) => {
            let (peer, claim, asset, to, amount) = it.into();
            let (peer, asset) = (LedgerId(peer), AssetId(asset));
            ActionCall::PayOut { peer, claim, asset, to: to.into(), amount: amount.to() }
        }
        ActionsCalls::dismiss(it) => {
            let (peer, start, end) = it.into();
            ActionCall::Dismiss { peer: LedgerId(peer), claims: start..end }
        }
        ActionsCalls::announceLimits(it) => {
            ActionCall::AnnounceLimits { peer: LedgerId(it.peer), assets: it.start..it.end }
        }
        ActionsCalls::liftStop(it) => ActionCall::LiftStop { peer: LedgerId(it.peer) },
        ActionsCalls::reopen(it) => {
            let leaves = it.leaves.iter().map(|leaf| Digest(leaf.0)).collect();
            ActionCall::Reopen { peer: LedgerId(it.peer), leaves }
        }
        ActionsCalls::adopt(it) => ActionCall::Adopt {
            peer: LedgerId(it.peer),
            applied_root: Digest(it.appliedRoot.0),
            epoch: decode_epoch(it.epoch),
            from: decode_head(it.from),
            disclaims: it.disclaims,
        },
        ActionsCalls::setState(it) => {
            ActionCall::SetState { peer: LedgerId(it.peer), state: decode_state(it.state)? }
        }
        ActionsCalls::claimUnsettled(it) => {
            let (peer, transfer, account, asset, amount) = it.into();
            let (peer, transfer, asset) = (LedgerId(peer), Sequence(transfer), AssetId(asset));
            ActionCall::ClaimUnsettled {
                peer,
                transfer,
                account: account.into(),
                asset,
                amount: amount.to(),
            }
        }
        _ => return None,
    })
}

fn encode_epoch(LaneEpoch { era, epoch, min_number, committee }: LaneEpoch) -> Actions::EpochState {
    let committee = committee.0.into();
    Actions::EpochState { era: era.0, epoch: epoch.0, minNumber: min_number, committee }
}

/// Takes the `EpochState` of any contract's bindings.
pub(crate) fn decode_epoch(state: impl Into<(u64, u64, u64, B256)>) -> LaneEpoch {
    let (era, epoch, min_number, committee) = state.into();
    LaneEpoch { era: Era(era), epoch: Epoch(epoch), min_number, committee: Digest(committee.0) }
}

fn encode_budget(budget: Budget) -> Actions::Budget {
    Actions::Budget { bytesPerS: budget.bytes_per_s, fuelPerS: budget.fuel_per_s }
}

fn decode_budget(budget: &Actions::Budget) -> Budget {
    Budget { bytes_per_s: budget.bytesPerS, fuel_per_s: budget.fuelPerS }
}

pub(crate) fn decode_head(head: impl Into<(u64, B256)>) -> TreeHead {
    let (size, root) = head.into();
    TreeHead { size, root: Digest(root.0) }
}

pub(crate) fn decode_state(state: u8) -> Option<LaneState> {
    LaneState::from_bytes(vec![state].into()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_call_of_an_action_is_read_back_from_its_calldata() {
        let (peer, asset, root) = (LedgerId(1), AssetId(2), Digest([3; 32]));
        let epoch =
            LaneEpoch { era: Era(4), epoch: Epoch(5), min_number: 6, committee: Digest([7; 32]) };
        let budget = Budget { bytes_per_s: 8, fuel_per_s: 9 };
        let terms = LaneTerms {
            epoch,
            max_clock_skew_ms: 10,
            max_payload: 11,
            max_fuel: 12,
            inbound_budget: budget,
            outbound_budget: Budget::default(),
            first_cap: 13,
            first_assets: 14,
            is_paused: true,
        };
        let listing =
            Listing { asset, name: "EUR".into(), decimals: 15, is_home: true, opening_locked: 16 };
        let from = TreeHead { size: 17, root: Digest([18; 32]) };
        let calls = vec![
            ActionCall::CheckDeadline { deadline_ms: 34 },
            ActionCall::OpenLane { peer, terms },
            ActionCall::ListAsset(listing),
            ActionCall::RetireAsset(asset),
            ActionCall::MoveAsset { asset, successor: AssetId(31), ledgers: 32 },
            ActionCall::SetCap { peer, asset, cap: tidewater_protocol::MAX_AMOUNT },
            ActionCall::SetBudget { peer, budget },
            ActionCall::SetWindow { peer, always_binds: true },
            ActionCall::SetPaused { peer, is_paused: true },
            ActionCall::PayOut { peer, claim: 19, asset, to: [20; 20], amount: 21 },
            ActionCall::Dismiss { peer, claims: 22..23 },
            ActionCall::AnnounceLimits { peer, assets: 24..25 },
            ActionCall::LiftStop { peer },
            ActionCall::Reopen { peer, leaves: vec![root] },
            ActionCall::Adopt { peer, applied_root: root, epoch, from, disclaims: true },
            ActionCall::SetState { peer, state: LaneState::Closed },
            ActionCall::ClaimUnsettled {
                peer,
                transfer: Sequence(26),
                account: [27; 20],
                asset,
                amount: 28,
            },
            ActionCall::Other(Actions::setRulesCall::new((3,)).abi_encode().into()),
        ];
        let action = Action {
            lanes: vec![peer, LedgerId(33)],
            nonce: 29,
            submission: vec![30].into(),
            calls,
        };
        assert_eq!(decode_action(encode_action(&action)), action);
    }
}
