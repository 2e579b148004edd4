#include "router/productions.h"

#include <fmt/core.h>

#include <algorithm>

#include "router/production/member.h"
#include "router/removed_schedule.h"

namespace framelock {
namespace {

/// Of commands that a router puts in one tick's slots, over all its productions: some 200 takes.
constexpr std::size_t kMaxTickBytes = 16 << 10;

/// The index of a router among a production's three, or 3.
int place_of(const Production& production, Id router) {
  return static_cast<int>(std::ranges::find(production.routers, router) - production.routers.begin());
}

/// Decodes a body and hands it to the member of the production that it names. False if either fails.
template <class Body, class Members, class Take>
bool pass_on(Members& members, const Message& message, const Take& take) {
  auto body = decode<Body>(message.body);
  auto* member = body ? lookup(members, body->production) : nullptr;
  return member != nullptr && take(**member, std::move(*body));
}

}  // namespace

Productions::Productions(Node& node, CameraOutlook& outlook, schedule::Store& store)
    : node_(node),
      outlook_(outlook),
      store_(store),
      as_run_(node, store, store.as_run()),
      custodian_(store, node.self().id) {}

Productions::~Productions() = default;

void Productions::on_show(MonoTime now) {
  as_run_.on_show();
  const Id self = node_.self().id;
  std::erase_if(members_, [&](const auto& member) {
    const Production* production = lookup(node_.show().productions, member.first);
    // What it offers of a removed schedule depends on the show file.
    return production == nullptr || place_of(*production, self) != member.second->place() ||
           was_removed(store_.load(member.first));
  });
  custodian_.on_show(node_.show(), node_.host().wall(now));
  cut_lists_.clear();
  for (const auto& [id, production] : node_.show().productions) {
    const int place = place_of(production, self);
    if (place == schedule::kMembers) continue;
    auto& member = members_[id];
    if (!member) {
      member = std::make_unique<ProductionMember>(node_, outlook_, store_, as_run_, now, id, place);
      earlier_routers_.ask(id);
    }
    member->on_show();
    cut_lists_[id] = member->cut_list();
  }
  changed_ = true;
}

void Productions::on_message(MonoTime now, const Message& message) {
  bool good = false;
  if (message.topic == Topic::kSchedule) {
    good = on_report(now, message);
  } else if (message.topic == Topic::kCameraUse) {
    good = answer_camera_use(now, message);
  } else if (message.topic == Topic::kCommand) {
    good =
        pass_on<Submission>(members_, message, [&](ProductionMember& member, const Submission& submission) {
          if (!std::ranges::all_of(submission.commands,
                                   [](const Command& each) { return is_well_formed(each); }))
            return false;
          member.on_submission(now, message.from, submission);
          return true;
        });
  } else if (message.topic == Topic::kHolder) {
    good =
        pass_on<HolderMessage>(members_, message, [&](ProductionMember& member, const HolderMessage& body) {
          member.on_holder(message.from, body);
          return true;
        });
  } else if (message.topic == Topic::kSightings) {
    good = pass_on<SightingsMessage>(members_, message,
                                     [&](ProductionMember& member, const SightingsMessage& seen) {
                                       return member.on_sightings(now, message.from, seen);
                                     });
  } else if (message.topic == Topic::kInHand) {
    good = pass_on<InHandMessage>(members_, message, [&](ProductionMember& member, InHandMessage body) {
      return member.on_in_hand(message.from, std::move(body));
    });
  } else if (message.topic == Topic::kTallyRequest) {
    good =
        pass_on<TallyRequest>(members_, message, [&](ProductionMember& member, const TallyRequest& request) {
          member.on_tally_request(now, message.from, request);
          return true;
        });
  } else if (message.topic == Topic::kAsRun) {
    good = as_run_.on_message(now, message);
  } else {
    good = pass_on<ViewRequest>(members_, message, [&](ProductionMember& member, const ViewRequest& inquiry) {
      member.on_view_request(now, message.from, inquiry);
      return true;
    });
  }
  if (!good) ++bad_messages_;
}

bool Productions::on_report(MonoTime now, const Message& message) {
  const auto report = decode<schedule::Report>(message.body);
  if (!report) return false;
  if (!EarlierRouters::is_for_it(*report)) {
    const auto* member = lookup(members_, report->production);
    return member != nullptr && (*member)->on_report(now, message.from, *report);
  }
  if (earlier_routers_.on_report(now, message.from, *report)) {
    members_.erase(report->production);
    on_show(now);
  }
  return true;
}

bool Productions::answer_camera_use(MonoTime now, const Message& message) {
  auto body = decode<CameraUseMessage>(message.body);
  auto* query = body ? std::get_if<CameraUseQuery>(&body->what) : nullptr;
  if (query == nullptr) return false;
  const NodeConfig& asker = node_.show().nodes.at(message.from);
  if (asker.key() != kRootKey) {  // It may know only of its own.
    for (auto& [production, sources] : query->sources) {
      std::erase_if(sources, [&](Id id) {
        const Flow* flow = lookup(node_.show().flows, id);
        return flow == nullptr || !asker.sends(*flow);
      });
    }
  }
  // Long enough for the asker to hear the third router, and to save the file.
  constexpr Duration kLetGoFor = 3s;
  CameraUses uses = find_uses(now, asker, *query, now + kLetGoFor);
  node_.send(now, message.from, Topic::kCameraUse,
             CameraUseMessage{body->number, std::move(uses), node_.show().digest});
  return true;
}

CameraUses Productions::find_uses(MonoTime now, const NodeConfig& asker, const CameraUseQuery& query,
                                  MonoTime until) {
  CameraUses uses;
  for (const auto& [id, member] : members_) member->add_camera_use(now, query, uses);
  if (asker.role != Role::kRouter) return uses;
  const bool is_free = std::ranges::all_of(uses, [](const auto& use) { return use.second.empty(); });
  for (const auto& [id, member] : members_)
    member->let_go(asker.id, is_free ? query : CameraUseQuery{}, until);
  return uses;
}

std::string Productions::let_go(MonoTime now, const CameraUseQuery& query) {
  // What it holds off air may be out of date.
  for (const auto& [id, use] : find_uses(now, node_.self(), query, kNever)) {
    if (members_.contains(id) && !use.empty()) return use;
  }
  return {};
}

void Productions::on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes) {
  for (const auto& [id, member] : members_) member->on_outcomes(now, outcomes);
}

MonoTime Productions::on_poll(MonoTime now) {
  // Its members share its links, and a slot that waits behind a flood of others is given up.
  const auto busy =
      std::ranges::count_if(members_, [](const auto& member) { return member.second->has_commands(); });
  const std::size_t slot_bytes = kMaxTickBytes / std::max<std::size_t>(busy, 1);
  MonoTime wake = earlier_routers_.poll(now);
  for (auto& [id, member] : members_) {
    wake = std::min(wake, member->poll(now, slot_bytes, !earlier_routers_.are_awaited(now, id)));
    if (member->replaced()) {
      throw Replaced(fmt::format("{}: another router with this name has taken its place in {}",
                                 node_.self().name, node_.show().name_of(id)));
    }
    if (CutList& known = cut_lists_.at(id); known != member->cut_list()) {
      known = member->cut_list();
      changed_ = true;
    }
  }
  return std::min(wake, as_run_.poll(now));
}

void Productions::on_status(MonoTime now, Status& status) {
  for (const auto& [id, member] : members_) member->add_status(now, status);
  for (const auto stills = outlook_.stills(); const auto& [id, fault] : stills->faults)
    status.alarm("still_unreadable", node_.show().name_of(id), fault);
  store_.add_status(status);
  as_run_.add_status(status);
  status.add("malformed_messages_total", {{"part", "productions"}}, static_cast<double>(bad_messages_));
}

}  // namespace framelock
