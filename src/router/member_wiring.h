// What a router tells any Member, a production's or the catalogue's, of itself and its disk.
#pragma once

#include "node/node.h"
#include "schedule/member.h"

namespace framelock {

schedule::LedgerCarrier carrier_of(Node& node);
schedule::MemberSetup setup_of_member(Node& node, const schedule::Store& store,
                                      schedule::LedgerCarrier& carrier, Id id, Rate rate,
                                      std::function<CommandBatch(FrameNumber tick)> batch_for);

/// Without the schedule of an earlier production that had its name.
schedule::Stored load_schedule(schedule::Store& store, const Production& production);

/// The last era that a member has been told of is on its disk, so that a restart need ask nobody.
std::string era_record(Id id);
void recall_era(const Records& records, Id id, schedule::Member& member);
/// Only the first word of each era counts.
void learn_era(Records& records, Id id, schedule::Member& member, const Era& era);

}  // namespace framelock
