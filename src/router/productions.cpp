#include "router/productions.h"

#include <fmt/core.h>

#include <algorithm>

#include "link/beat.h"
#include "node/seatings.h"
#include "router/catalogue/founder.h"
#include "router/member_wiring.h"
#include "router/production/member.h"

namespace framelock {
namespace {

/// Of commands that a router puts in one tick's slots, over all its productions: some 200 takes.
constexpr std::size_t kMaxTickBytes = 16 << 10;
constexpr std::array kKeepersTopics{Topic::kApply, Topic::kFounding, Topic::kAdoption, Topic::kEraRequest};

/// Decodes a body and hands it to the member of the production that it names. False if it makes no sense. The
/// sender may have yet to hear that this router has given up its seat.
template <class Body, class Members, class Take>
bool pass_on(Members& members, const Message& message, const Take& take) {
  auto body = decode<Body>(message.body);
  auto* member = body ? lookup(members, body->production) : nullptr;
  if (member != nullptr) (*member)->note_news();
  return body && (member == nullptr || take(**member, std::move(*body)));
}

/// Decodes a body and hands it on. False if it does not decode.
template <class Body>
bool take(const Message& message, const auto& use) {
  const auto body = decode<Body>(message.body);
  if (body) use(*body);
  return body.has_value();
}

/// For a recovery from a folder that does not know which of its files added each production.
void add_addition(const Production& production, std::uint64_t added, Status& status) {
  if (added > 1) status.add("stored_addition", {{"production", production.name}}, static_cast<double>(added));
}

}  // namespace

Productions::Productions(Node& node, CameraOutlook& outlook, schedule::Store& store)
    : node_(node),
      outlook_(outlook),
      store_(store),
      carrier_(carrier_of(node)),
      as_run_(node, store, store.as_run()),
      founder_(std::make_unique<CatalogueFounder>(node)) {}

Productions::~Productions() = default;

void Productions::on_show(MonoTime now) {
  as_run_.on_show();
  keeper_at_ = drop_at_ = MonoTime::min();
  if (node_.show().version == 0) return;  // Its own file serves only to reach the other routers.
  node_.seatings().seat_first_version();
  std::erase_if(members_, [&](const auto& member) {
    const Production* production = lookup(node_.show().productions, member.first);
    return production == nullptr || production->added != member.second->added();
  });
  std::erase_if(cut_lists_, [&](const auto& each) { return !members_.contains(each.first); });
  if (keeper_) keeper_->member().on_show(now);
  for (const auto& [id, member] : members_) member->on_show(now);
  add_members(now);
  changed_ = true;
}

Usher* Productions::usher_of(Id schedule) {
  if (schedule == catalogue::kId) {
    keeper_at_ = MonoTime::min();
    return keeper_ ? &keeper_->member().usher() : nullptr;
  }
  const auto* member = lookup(members_, schedule);
  if (member == nullptr) return nullptr;
  (*member)->note_news();
  return &(*member)->usher();
}

bool Productions::takes_part(MonoTime now, Id schedule) {
  const Show& show = node_.show();
  const Production* production = lookup(show.productions, schedule);
  const Id self = node_.self().id;
  return is_among(production != nullptr ? production->routers : show.catalogue, self) ||
         is_among(production != nullptr ? production->wanted : show.wanted_catalogue, self) ||
         calls_.is_called(now, schedule);
}

bool Productions::finds_backup(Id production) {
  if (!looked_up_.insert(production).second) return false;
  const schedule::Stored stored = store_.load(production);
  return stored.is_copy || stored.papers.is_backup;
}

void Productions::add_members(MonoTime now) {
  if (node_.show().version == 0) return;
  if (!keeper_ && takes_part(now, catalogue::kId) && node_.versions().newest().number != 0) {
    keeper_ = std::make_unique<CatalogueKeeper>(node_, store_, carrier_, as_run_, now);
    keeper_at_ = MonoTime::min();
    keeper_->member().on_show(now);
  }
  for (const auto& [id, production] : node_.show().productions) {
    // A backup is offered to whichever routers the production has moved to since.
    if (members_.contains(id) || !(takes_part(now, id) || finds_backup(id))) continue;
    const auto& member = members_[id] =
        std::make_unique<ProductionMember>(node_, outlook_, store_, carrier_, as_run_, now, id);
    member->on_show(now);
    cut_lists_[id] = member->cut_list();
    changed_ = true;
  }
}

/// The next member would take a save that is under way to be on disk.
void Productions::drop_idle_members(MonoTime now) {
  drop_at_ = now + kSlowBeat;
  const auto is_busy = [](auto& member) { return member.is_saving() || member.usher().has_joined(); };
  if (keeper_ && !takes_part(now, catalogue::kId) && !is_busy(keeper_->member())) keeper_.reset();
  std::erase_if(members_, [&](const auto& member) {
    if (takes_part(now, member.first) || is_busy(*member.second) || member.second->usher().holds_backup())
      return false;
    cut_lists_.erase(member.first);
    return changed_ = true;
  });
}

std::optional<bool> Productions::on_seat_message(MonoTime now, const Message& message) {
  switch (message.topic) {
    case Topic::kSchedule:
      return take<schedule::Report>(message, [&](const schedule::Report& report) {
        if (Usher* usher = usher_of(report.production)) usher->on_report(now, message.from, report);
      });
    case Topic::kSeatCall:
      return take<SeatCall>(message, [&](const SeatCall& call) {
        calls_.hear(now, message.from, call, outlook_.stills()->are_to_come);
        add_members(now);
      });
    case Topic::kSeatAnswer:
      return take<SeatAnswer>(message, [&](const SeatAnswer& answer) {
        if (Usher* usher = usher_of(answer.production)) usher->on_answer(now, message.from, answer);
      });
    case Topic::kVotes:
      return take<Votes>(message, [&](const Votes& votes) {
        for (const auto& [id, vote] : votes.cast) {
          if (const auto* member = lookup(members_, id))
            (*member)->lease().hear(now, message.from, votes.asked, vote);
        }
      });
    case Topic::kTestimony:
      return pass_on<schedule::Testimony>(members_, message,
                                          [&](ProductionMember& member, const auto& testimony) {
                                            member.on_testimony(now, message.from, testimony);
                                            return true;
                                          });
    default:
      return std::nullopt;
  }
}

std::optional<bool> Productions::on_catalogue_message(MonoTime now, const Message& message) {
  const Id from = message.from;
  if (std::ranges::count(kKeepersTopics, message.topic) > 0) keeper_at_ = MonoTime::min();
  switch (message.topic) {
    case Topic::kApply:
      return take<ApplyRequest>(message, [&](const ApplyRequest& request) {
        if (keeper_ && is_within_limits(request.file)) keeper_->on_request(now, from, request);
      });
    case Topic::kFounding:
      return take<FoundingRequest>(message, [&](const FoundingRequest& request) {
        if (is_within_limits(request.file.file)) founder_->on_request(now, from, request, keeper_.get());
      });
    case Topic::kWatch:  // Nobody views the catalogue, so this is an order.
      if (decode<ViewRequest>(message.body).value_or(ViewRequest{}).production != catalogue::kId)
        return std::nullopt;
      if (keeper_ && keeper_->member().waits_for_order(now)) node_.versions().on_catalogue_order();
      return true;
    case Topic::kAdoptionRequest:
      return take<AdoptionRequest>(message,
                                   [&](const AdoptionRequest& /*request*/) { tell_adoptions(now, from); });
    case Topic::kAdoption:
      return take<AdoptionReply>(message, [&](const AdoptionReply& reply) {
        if (keeper_) keeper_->on_adoptions(now, from, reply);
      });
    case Topic::kEraRequest:
      return take<EraRequest>(message, [&](const EraRequest& request) {
        if (keeper_) keeper_->on_era_request(now, from, request);
      });
    case Topic::kEra:
      return pass_on<EraReply>(members_, message, [&](ProductionMember& member, const EraReply& reply) {
        member.on_era(now, from, reply);
        return true;
      });
    default:
      return on_seat_message(now, message);
  }
}

void Productions::tell_adoptions(MonoTime now, Id to) {
  AdoptionReply reply;
  for (const auto& [id, member] : members_) {
    if (auto adopted = member->adopted()) reply.productions[id] = *std::move(adopted);
    if (member->is_held_up_by_version(now)) reply.held_up.insert(id);
  }
  node_.call(now, to, Topic::kAdoption, reply);
}

void Productions::on_message(MonoTime now, const Message& message) {
  bool good = false;
  if (const auto made_sense = on_catalogue_message(now, message)) {
    good = *made_sense;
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
      member.on_in_hand(message.from, std::move(body));
      return true;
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

void Productions::on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes) {
  for (const auto& [id, member] : members_) member->on_outcomes(now, outcomes);
}

/// Its members share its links, and a slot that waits behind a flood of others is given up.
std::size_t Productions::slot_bytes() const {
  const auto busy =
      std::ranges::count_if(members_, [](const auto& member) { return member.second->has_commands(); });
  return kMaxTickBytes / std::max<std::size_t>(busy, 1);
}

void Productions::poll_member(MonoTime now, Id id, ProductionMember& member) {
  member.poll(now, member.has_commands() ? slot_bytes() : kMaxTickBytes);
  if (member.replaced()) {
    throw Replaced(fmt::format("{}: another router with this name has taken its place in {}",
                               node_.self().name, node_.show().name_of(id)));
  }
  if (CutList& known = cut_lists_.at(id); known != member.cut_list()) {
    known = member.cut_list();
    changed_ = true;
  }
}

MonoTime Productions::on_poll(MonoTime now) {
  if (now >= drop_at_) drop_idle_members(now);
  MonoTime wake = kNever;
  for (const auto& [id, member] : members_) {
    if (member->is_due(now)) poll_member(now, id, *member);
    wake = std::min(wake, member->poll_at());
  }
  wake = std::min(wake, as_run_.poll(now));
  wake = std::min(wake, votes_.poll(now, members_));
  if (!keeper_) return wake;
  if (now >= keeper_at_ || keeper_->member().has_just_saved()) keeper_at_ = keeper_->poll(now);
  return std::min(wake, keeper_at_);
}

bool Productions::lacks_a_lease(MonoTime now) const {
  return std::ranges::any_of(members_, [&](const auto& member) { return member.second->lacks_lease(now); });
}

void Productions::on_status(MonoTime now, Status& status) {
  for (const auto& [id, member] : members_) member->add_status(now, status);
  for (const auto stills = outlook_.stills(); const auto& [id, fault] : stills->faults)
    status.alarm("still_unreadable", node_.show().name_of(id), fault);
  if (keeper_) keeper_->member().add_status(now, status);
  for (const auto& [id, production] : node_.show().productions) {
    if (members_.contains(id)) add_addition(production, production.added, status);
    // One that has never run has the last era before its first.
    if (node_.show().version == 0)
      add_addition(production, (store_.load(id).papers.era + 1) / first_era(1), status);
  }
  store_.add_status(status);
  as_run_.add_status(status);
  status.add("malformed_messages_total", {{"part", "productions"}}, static_cast<double>(bad_messages_));
}

}  // namespace framelock
