# The order of group configurations

## Problem

Independent tests of 0.3.0 found 14 bugs with two causes, and five of them deleted unsaved files. A group configuration's version was a hash, so any server could replace it with an
older one. And the three configurations of a truck were published, tried and judged separately, so trucks ran combinations that nobody had ordered.

`configuration_delivery_test.cc` follows orders from `GroupService`, through three replicated servers and `DocumentExchange`, to `SettingsTrial`. It was written first: 12 of its
first 15 cases failed on 0.3.0.

## Which server may replace a configuration

| Option | Result |
|---|---|
| A time in the version, and a later time wins | Not enough. A server that has missed one write and received a later one has the latest time and old content |
| The same, with a recent comparison of tables for equal times | Has that flaw too, and "recent" is a guess |
| A read from a majority before each replacement | Exact for servers that are behind, but rebuilt servers agree on nothing |
| The time of every layer on the truck's label keys | It never falls, but after a restore, a write to another group sends the backup's configuration |
| **The read, and the time of the writes that concern the truck** | Chosen |

A session that would replace a truck's version registers it. Five times a second, one read of the labels, the layers and the fleet's configuration serves all that wait. The
truck's other configurations wait with it, and arrive in the same write. A new agent has nothing to replace and waits for no read, so a restarted server beside a dead one serves it.

The version has 32 bits of seconds above 21 bits of the former hash. The time is the latest write of the truck's labels and of the layers that it matches, ended ones included. A
truck with a later time keeps its configuration. So does one whose time precedes the creation of every layer, until a group of it is set: otherwise the first label after a
rebuild would withdraw its group. An equal hash is sent again only after a write of the truck's own group or labels, which repeats an order and covers a collision of hashes.

After a restore from an old backup, a new label dated the backup's layers later than the truck's version, and sent them. If the truck's version is later than every layer that it may have had, its hash
must be that of some combination of these layers. The server tries each value of the changed labels, up to 2,048 combinations, and otherwise leaves the truck `pending` until a group is set
(`NewLabelAfterARestoreBringsBackNoEarlierConfiguration`). A label that stores its predecessor's time was rejected: a second label would hide the first. Cost: a truck from another cluster also stays `pending`
until a group is set.

What remains: a new rollout still sends the backup's version of the truck's groups (`RolloutAfterARestoreBringsBackNoEarlierConfiguration`, an expected failure). The server keeps no earlier text of a layer,
so it cannot tell which layer explains the truck's hash. A fix needs a hash for each layer in the truck's subscription. The manual gives the order of the steps.

## One write ends a rollout

A rollout to the fleet applies while its version exceeds that of the fleet's configuration. The second write that ended it could arrive first.

## One trial

The agent tries, rejects and rolls back its three configurations together. It used to try them singly after a failure, to name the cause. Now the error names the layer, and one
bad configuration holds back the others. A start or a reload tries rejected ones again.

## Outcomes

`RolloutMonitor` counts the stored reports after each report of a failure, 4,096 trucks in each step. A truck whose applied version has the rollout counts as a success, whatever else it
has rejected since. A truck that tries a rollout together with another bad configuration still counts against it, which errs towards stopping.

## Cost

- A change of a group takes up to 0.2 s and three reads longer, and none is delivered without a majority.
- At the upgrade, each truck in a group receives its configuration once more.
- Agents of 0.3.0 still try configurations singly after a failure.
