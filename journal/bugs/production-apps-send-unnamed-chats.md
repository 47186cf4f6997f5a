# By default, a production app had the weaker bound

**Found by** an independent review, by a model. There is no script.

**How it showed.** Servers can raise an unnamed chat's share to 1.2 times the brief's, 1.6 against a job that retries, and 2.9 on one day. Only `require_chat_names` prevents that, and provisioning never set it.

**Cause.** The safe setting was an option. Setting it showed a second fault: three readers each had their own list of a device file's keys, and two lacked this one. So `monitor`, `approval draft` and `trust-root draft` refused such a file.

**Fix.** A new production `device.json` demands names. One type, `trustroot.Settings`, lists the keys. `trust-root show` keeps them, but for the account, since apps ship its output.

**Test.** The production case of `provision`'s routine tests reads the file with each reader, and keeps a choice to turn it off.
