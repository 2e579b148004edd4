#include "receiver/held_leases.h"

#include "media/grain.h"
#include "show/show.h"

namespace framelock {
namespace {

std::optional<std::uint32_t> expected_salt(const LeaseHolder& holder, Id output, FrameNumber frame) {
  const Sources* sources = holder.expected(output, frame);
  if (sources == nullptr) return std::nullopt;
  const Sources* before = holder.expected(output, frame - 1);
  return salt_of(*sources, before != nullptr ? *before : *sources);
}

}  // namespace

std::optional<HolderMessage> HeldLeases::hear(LeaseMessage message, std::uint64_t random) {
  const std::scoped_lock lock(mutex_);
  LeaseHolder& holder = holders_.try_emplace(message.production, random).first->second;
  if (Hold* hold = std::get_if<Hold>(&message.what))
    return HolderMessage{message.production, holder.incarnation(), holder.promise(std::move(*hold))};
  if (holder.hear(std::get<Lease>(message.what))) ++revision_;
  if (holder.is_listed()) return std::nullopt;
  return HolderMessage{message.production, holder.incarnation()};
}

std::optional<std::uint32_t> HeldLeases::expected(Id production, Id output, FrameNumber frame) const {
  const std::scoped_lock lock(mutex_);
  const LeaseHolder* holder = lookup(holders_, production);
  return holder != nullptr ? expected_salt(*holder, output, frame) : std::nullopt;
}

std::optional<std::uint32_t> HeldLeases::play(Id production, Id output, FrameNumber frame) {
  const std::scoped_lock lock(mutex_);
  LeaseHolder* holder = lookup(holders_, production);
  if (holder == nullptr || holder->play(output, frame) == nullptr) return std::nullopt;
  return expected_salt(*holder, output, frame);
}

bool HeldLeases::is_disputed(Id production, Id output, FrameNumber frame) const {
  const std::scoped_lock lock(mutex_);
  const LeaseHolder* holder = lookup(holders_, production);
  return holder != nullptr && holder->is_disputed(output, frame);
}

}  // namespace framelock
