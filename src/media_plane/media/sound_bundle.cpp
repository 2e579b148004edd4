#include "media/sound_bundle.h"

#include <cstring>

namespace framelock {
namespace {

/// In the place of a SoundHeader's encoding. An Entry for each channel follows.
constexpr SoundEncoding kBundle{0x7f};

struct Entry {
  ChannelPick pick;
  std::uint32_t start = 0;  ///< Of its sound's grain, in the bundle.
  std::uint32_t bytes = 0;
};

/// A word of L16 is the high part of one of L24.
void copy_channel(const SoundFormat& from_format, Bytes from, std::size_t from_channel,
                  const SoundFormat& format, Buffer& to, std::size_t channel) {
  const std::size_t word_bytes = from_format.word_bytes();
  for (std::size_t sample = 0; sample < from.size() / from_format.sample_bytes(); ++sample) {
    std::copy_n(&from[sample * from_format.sample_bytes() + from_channel * word_bytes], word_bytes,
                &to[sample * format.sample_bytes() + channel * format.word_bytes()]);
  }
}

}  // namespace

GrainPtr bundle_sounds(const std::shared_ptr<SymbolPool>& pool, Id source,
                       const std::vector<ChannelPick>& picks, const std::map<Id, GrainPtr>& sounds) {
  const std::size_t symbol_bytes = pool->symbol_bytes();
  const SoundHeader header{source, kBundle, static_cast<std::uint8_t>(picks.size())};
  Buffer list(sizeof header + picks.size() * sizeof(Entry));
  std::vector<Entry> entries(picks.size());
  std::ranges::transform(picks, entries.begin(), [](const ChannelPick& pick) { return Entry{pick}; });

  std::size_t symbols = (list.size() + symbol_bytes - 1) / symbol_bytes;
  std::uint32_t versions = 0;
  for (const auto& [id, grain] : sounds) {
    for (Entry& entry : entries) {
      if (entry.pick.sound == id)
        entry = {entry.pick, static_cast<std::uint32_t>(symbols * symbol_bytes),
                 static_cast<std::uint32_t>(grain->bytes)};
    }
    symbols += grain->symbols.size();
    versions = XXH32(&grain->version, sizeof grain->version, versions);
  }
  std::memcpy(list.data(), &header, sizeof header);
  std::memcpy(list.data() + sizeof header, entries.data(), list.size() - sizeof header);
  const GrainPtr first = make_grain(pool, XXH32(list.data(), list.size(), versions), {{list}});
  if (!first) return nullptr;

  Grain bundle = *first;
  for (const auto& [id, grain] : sounds) {
    bundle.bytes = bundle.symbols.size() * symbol_bytes + grain->bytes;
    bundle.symbols.insert(bundle.symbols.end(), grain->symbols.begin(), grain->symbols.end());
    bundle.owners.push_back(grain);
  }
  return std::make_shared<const Grain>(std::move(bundle));
}

std::vector<ChannelPick> pick_channels(Buffer& grain, SoundEncoding encoding, std::size_t samples) {
  SoundHeader header;
  if (grain.size() < sizeof header) return {};
  std::memcpy(&header, grain.data(), sizeof header);
  if (header.encoding != kBundle || grain.size() < sizeof header + header.channels * sizeof(Entry)) return {};

  const SoundFormat format{encoding, header.channels};
  SoundFrame made{.source = header.source, .format = format};
  made.picks.resize(header.channels);
  made.outgoing_picks.resize(header.channels);
  Buffer words(samples * format.sample_bytes());
  Buffer outgoing_words;
  std::vector<ChannelPick> lacking;
  for (std::size_t channel = 0; channel < header.channels; ++channel) {
    Entry entry;
    std::memcpy(&entry, &grain[sizeof header + channel * sizeof entry], sizeof entry);
    if (entry.pick.sound == Id{}) continue;
    const bool is_inside = entry.start <= grain.size() && entry.bytes <= grain.size() - entry.start;
    const auto sound = read_sound(is_inside ? Bytes(grain).subspan(entry.start, entry.bytes) : Bytes());
    const int from = entry.pick.channel;
    if (!sound || !holds_words_of(format, sound->format) || from < 0 || from >= sound->format.channels ||
        sound->samples.size() != samples * sound->format.sample_bytes()) {
      // A cascade's level may be meant to be silent.
      if (!sound || sound->source != Id{}) lacking.push_back(entry.pick);
      continue;
    }
    copy_channel(sound->format, sound->samples, from, format, words, channel);
    made.picks[channel] = sound->pick(from);
    if (sound->outgoing_samples.size() != fade_samples(samples) * sound->format.sample_bytes()) continue;
    outgoing_words.resize(fade_samples(samples) * format.sample_bytes());
    copy_channel(sound->format, sound->outgoing_samples, from, format, outgoing_words, channel);
    made.outgoing_picks[channel] = sound->outgoing_pick(from);
  }
  made.samples = words;
  made.outgoing_samples = outgoing_words;
  grain = write_sound(made);
  return lacking;
}

}  // namespace framelock
