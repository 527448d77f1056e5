# clients-22, in part: a FIFO as a lock, an unfunded account, and escapes in errors

The independent review of the clients found these three. The verifiers' items are in [clients-7](bug-clients-7.md).

**A FIFO hung `send`.** Its lock file is in the shared temporary folder, and opening a FIFO of that name blocks past any timeout. `send` now refuses anything but a plain file, before it signs.
It opens the file without blocking and checks what it has opened, so no swap can hang it. Another user can still make it fail, before anything is sent, which setting `TMPDIR` avoids.
The test is `a_fifo_under_the_name_of_its_lock_does_not_hang_a_payment`, and `another_users_file_in_the_temporary_folder_fails_no_payment` is expected to fail.

**The faucet opened an account and then answered 404.** It always took the funds from ledger 0 or 1, even if that was a database. It now picks another reference ledger first, and opens nothing if there is none.
The test is `the_faucet_opens_no_account_that_it_cannot_fund`.

**A replica's text reached the terminal unescaped**, since errors quote it. The error that ends a command now loses every control character but the newline.
The test, `text_that_an_error_quotes_cannot_control_the_terminal`, sends its escape through the same function in a folder's name.

**Cost.** None that we know of. No format changed.
