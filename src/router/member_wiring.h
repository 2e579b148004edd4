// What a router tells any Member, a production's or the catalogue's, of itself, its disk and its links.
#pragma once

#include "node/node.h"
#include "schedule/member.h"

namespace framelock {

schedule::MemberSetup setup_of_member(Node& node, Id id, Rate rate,
                                      std::function<CommandBatch(FrameNumber tick)> batch_for);
/// `production` must outlive the result.
schedule::Conditions conditions_of(Node& node, MonoTime now, const Production& production, Rate rate);

/// Without the schedule of an earlier production that had its name.
schedule::Stored load_schedule(schedule::Store& store, const Production& production);

/// A link that is down gives a cautious guess. Waiting that long for a dead or restarting peer would overrun
/// the lead, which was set by the measure.
schedule::Hop measure_hop(const schedule::Hop& last, const LinkHealth& link);

/// The last era that a member has been told of is on its disk, so that a restart need ask nobody.
std::string era_record(Id id);
void recall_era(const Records& records, Id id, schedule::Member& member);
/// Only the first word of each era counts.
void learn_era(Records& records, Id id, schedule::Member& member, const Era& era);

}  // namespace framelock
