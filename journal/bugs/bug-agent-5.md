# agent-5: the asset "0" left as real EUR

**How it showed.** A connector's sends of "eur", "0" and "+00" were delivered as EUR, and "1" as USD.

**Who found it.** An independent review of the agent.

**Cause.** The agent used the command line's lookup, which accepts numbers and any case.

**Fix.** It matches the name exactly, as it does a destination's, and returns any other send as `unknown_asset`.

**Tests.** `a_send_of_an_asset_that_the_network_does_not_have_is_returned`.

**Cost.** A stored step that sent such an alias replays differently, and the agent then stops. Upgrade an agent only after a snapshot has followed the last such send, which takes at most 512 steps.
