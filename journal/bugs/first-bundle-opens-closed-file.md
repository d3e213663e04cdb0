# A first bundle opened up a file that the appliance had kept closed

Status: fixed

**Found by:** Independent testing, by reading.

**How it showed.** A file of mode 0600 on the appliance got the bundle's default, 0644. Going back lost a file's ACL, which gave its mask to the owning group.

**Cause.** Git keeps no modes, and the agent compared none. It rebuilt the factory's directory from modes and owners alone.

**Fix.** A first version fails if a default mode would open a file to the directory's owner, its group or others. Going back brings back the directory itself.

**Test.** `agent.TestAFirstBundleOpensUpNoFile`.

**Cost.** A bundle does not say whether 0644 came from the modes file. So opening such a file takes another mode, such as 0444.
