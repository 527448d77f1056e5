# clients-24: a busy account could not be read from replicas at different distances

**How it showed.** With requests reaching the four replicas 0.3 s apart, `balance` of an account that is credited in every block failed 5 times of 5, and so did `send`. An independent test of the clients found it.

**Cause.** Each replica answers at its own newest height, f + 1 answers had to be equal, and each round threw the last one's answers away.

**Fix.** A read keeps each replica's last 32 fresh answers, and asks a replica again as soon as it has answered. It accepts a value that f + 1 different replicas have given, which is as sound as before.

**Test.** `busy_account_at_distance.py`.

**Cost.** While the replicas disagree, a near one is asked up to 40 times a second, and a read holds more memory. Not measured.
