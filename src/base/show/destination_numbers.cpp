#include "show/destination_numbers.h"

namespace framelock {
namespace {

using Entry = DestinationNumber;

std::vector<Entry> entries_of(const Delivery& delivery) {
  std::vector<Entry> entries;
  for (const RtpOutput& rtp : delivery.rtp)
    entries.push_back({rtp.flow, rtp.layers.front().to_string(), rtp.from ? rtp.from->ip_string() : "any",
                       rtp.number, rtp.channel_order == kOrderOf51});
  return entries;
}

void give_numbers(std::vector<Entry>& entries, const std::vector<Entry>& earlier) {
  for (Entry& entry : entries) entry.number = 0;
  const auto is_free = [&](Id flow, int number) {
    return std::ranges::none_of(
        entries, [&](const Entry& other) { return other.flow == flow && other.number == number; });
  };
  const auto inherit = [&](const auto& is_heir) {
    for (Entry& entry : entries) {
      for (const Entry& old : earlier) {
        if (entry.number == 0 && old.flow == entry.flow && is_heir(entry, old) &&
            is_free(old.flow, old.number))
          entry.number = std::max(old.number, 0);
      }
    }
  };
  inherit([](const Entry& entry, const Entry& old) { return entry.to == old.to && entry.from == old.from; });
  inherit([](const Entry& entry, const Entry& old) { return entry.to == old.to; });
  inherit([](const Entry& /*entry*/, const Entry& /*old*/) { return true; });
  for (Entry& entry : entries) {
    for (int number = 1; entry.number == 0; ++number) {
      if (is_free(entry.flow, number)) entry.number = number;
    }
  }
}

/// Twins on one machine write the same SDP files, so both go by the first's leg.
Id first_twin(const Show& show, const Delivery& delivery) {
  return show.nodes.at(delivery.receiver).with_twin().front();
}

}  // namespace

std::map<Id, std::vector<DestinationNumber>> destination_numbers(const Show& show) {
  std::map<Id, std::vector<Entry>> numbers;
  for (const auto& [id, output] : show.outputs) {
    for (const Delivery& delivery : output.deliveries) {
      if (first_twin(show, delivery) != delivery.receiver) continue;
      for (Entry& entry : entries_of(delivery)) numbers[delivery.receiver].push_back(std::move(entry));
    }
  }
  return numbers;
}

void keep_surround(Show& show, const Pins& pins) {
  for (auto& [id, output] : show.outputs) {
    for (Delivery& delivery : output.deliveries) {
      const Id first = first_twin(show, delivery);
      const std::vector<Entry>* const earlier = lookup(pins.destinations, first);
      if (earlier == nullptr) continue;
      const std::vector<Entry> entries = entries_of(*output.delivery_to(first));
      for (RtpOutput& rtp : delivery.rtp) {
        const auto said_so = [&](const Entry& old) { return old.flow == rtp.flow && old.is_5_1; };
        const auto takes_it_back = [&](const Entry& old) {
          return said_so(old) && std::ranges::any_of(entries, [&](const Entry& entry) {
                   return entry.flow == old.flow && entry.to == old.to && entry.from == old.from &&
                          entry.number != RtpOutput::kOfHandOff;
                 });
        };
        const auto* const sound = std::get_if<SoundFormat>(&rtp.format);
        if (rtp.number == RtpOutput::kOfHandOff && sound != nullptr &&
            sound->channels == channels_in(std::string(kOrderOf51)) &&
            std::ranges::any_of(*earlier, said_so) && std::ranges::none_of(*earlier, takes_it_back))
          rtp.channel_order = kOrderOf51;
      }
    }
  }
}

void number_destinations(Show& show, const Pins& pins) {
  for (auto& [id, output] : show.outputs) {
    for (Delivery& delivery : output.deliveries) {
      const Id first = first_twin(show, delivery);
      const std::vector<Entry>* const earlier = lookup(pins.destinations, first);
      if (earlier == nullptr) continue;
      std::vector<Entry> entries = entries_of(*output.delivery_to(first));
      give_numbers(entries, *earlier);
      for (std::size_t index = 0; index < delivery.rtp.size(); ++index)
        delivery.rtp[index].set_number(entries.at(index).number);
    }
  }
}

}  // namespace framelock
