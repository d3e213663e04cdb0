# A wrapper for durations turned off the check for months

`retention --history 6m` is refused if it would shorten a retention, since the admin may have meant months. That check reads the flag's text.

So that every duration takes days, each such flag got a wrapper that parses the text and passes it on in Go's form. It spared two types by name, and the retention's flag only embeds one of them.
That flag then got `6m0s`, which the check lets pass. No release had this. It was found because `--history 0` became `0s`, which two end-to-end tests saw refused.

A method now marks the flags that take days themselves, so a type that embeds one is spared too. `TestAFlagThatEmbedsAPeriodGetsTheTextAsTyped` checks it.
