// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IGateway} from "../interfaces/IGateway.sol";
import {ILightClient} from "../interfaces/ILightClient.sol";
import {EpochState, Lane} from "../interfaces/Types.sol";
import {Checkpoint, Checkpoints, CommitteeHead} from "../protocol/Checkpoints.sol";
import {Spans} from "../protocol/Span.sol";
import {State} from "./State.sol";

/// Decides which committee speaks for each source, and follows its handovers (protocol.md, section 6).
abstract contract Epochs is State, IGateway {
    function follow(bytes calldata certificate, bytes calldata signature, bytes calldata head) external exclusive {
        Checkpoint memory checkpoint = Checkpoints.parse(Spans.over(certificate));
        EpochState storage state = _lane(checkpoint.source).epoch;
        if (checkpoint.era < state.era || (checkpoint.era == state.era && checkpoint.epoch < state.epoch)) return;
        _requireAcceptable(checkpoint, certificate, signature);

        CommitteeHead memory next = Checkpoints.parseHead(head);
        require(checkpoint.next == next.digest && checkpoint.epoch < type(uint64).max, NotAHandover());
        require(next.size >= minCommittee, CommitteeTooSmall());
        // protocol.md, rule 1.3: this lane alone waits until its own ledger has the new rules.
        require(next.rules <= rules, RulesAhead(next.rules));

        (state.epoch, state.minNumber, state.committee) = (checkpoint.epoch + 1, checkpoint.number + 1, next.digest);
        emit Followed(_nextEvent(), checkpoint.source, state.epoch, certificate, head);
    }

    /// Reverts unless the certificate of `checkpoint` is acceptable (protocol.md, section 7).
    /// A committee has no grace after its handover, even for the handover's own checkpoint.
    function _requireAcceptable(Checkpoint memory checkpoint, bytes calldata certificate, bytes calldata signature)
        internal
        view
    {
        Lane storage lane = _lane(checkpoint.source);
        require(lane.state != CLOSED, Closed(checkpoint.source));
        require(!lane.isStopped, Stopped(checkpoint.source));
        // "Time": a true header can soon dispute whatever is accepted.
        require(checkpoint.timeMs <= block.timestamp * 1000 + lane.maxClockSkewMs, TimeAhead(checkpoint.timeMs));
        // Section 6: the checkpoint belongs to the epoch state.
        EpochState storage state = lane.epoch;
        require(checkpoint.era == state.era, OtherEra(checkpoint.era, state.era));
        require(checkpoint.epoch >= state.epoch, EpochOver(checkpoint.epoch, state.epoch));
        require(checkpoint.epoch <= state.epoch, EpochAhead(checkpoint.epoch, state.epoch));
        require(checkpoint.committee == state.committee, WrongCommittee());
        require(checkpoint.number >= state.minNumber, BeforeHandover());
        ILightClient(lightClient).verify(certificate, signature);
    }
}
