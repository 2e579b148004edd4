#include "drill/judge/sound.h"

#include <utility>

#include "drill/judge/as_acked.h"
#include "drill/judge/fallbacks.h"
#include "drill/judge/outages.h"

namespace framelock::drill {
namespace {

/// The table in docs/sound.md. It shares no code with the routers, or it would share their mistakes.
Id sound_with(const Show& show, const SoundLevel& level, const Sources& cameras) {
  if (level.follow == Follow::kNothing) return level.initial;
  const Camera* camera = lookup(show.cameras, cameras.at(level.layer));
  if (camera == nullptr) return id_of(kNoSound);
  const bool takes_own = level.follow == Follow::kPicture && !show.outputs.contains(camera->id);
  for (const auto& [id, sound] : show.sounds) {
    const bool is_mix = std::ranges::count(level.mixes, std::pair(camera->venue, id)) > 0;
    if (takes_own ? sound.camera == camera->id : is_mix) return id;
  }
  return id_of(kNoSound);
}

/// A drill's operators name every layer, and break no level away.
Changes as_heard(const Show& show, const Changes& changes) {
  Changes heard;
  for (const auto& [output, cameras] : changes) {
    for (const SoundLevel& level : show.outputs.at(output).sound)
      heard[level.flow] = {sound_with(show, level, cameras)};
  }
  return heard;
}

/// The sounds of a production's carried cameras, if any of its levels follows the picture.
std::vector<Id> carried_sounds(const Show& show, const Production& production) {
  const bool is_followed = std::ranges::any_of(production.outputs, [&](Id output) {
    return std::ranges::count(show.outputs.at(output).sound, Follow::kPicture, &SoundLevel::follow) > 0;
  });
  std::vector<Id> sounds;
  for (const auto& [id, sound] : show.sounds) {
    if (is_followed && std::ranges::count(production.carried, sound.camera) > 0) sounds.push_back(id);
  }
  return sounds;
}

Show as_heard(const Show& show) {
  Show heard = show;
  heard.cameras = {{id_of(kNoSound), {id_of(kNoSound), std::string(kNoSound)}}};
  for (const auto& [id, sound] : show.sounds) heard.cameras[id] = {id, sound.name, sound.venue};
  heard.outputs.clear();
  heard.output_flows.clear();
  for (auto& [id, production] : heard.productions) {
    production.carried = carried_sounds(show, production);
    for (const Id output : std::exchange(production.outputs, {})) {
      for (const auto& [flow, initial] : as_heard(show, {{output, show.outputs.at(output).initial}})) {
        Output& level = heard.outputs[flow] = show.outputs.at(output);
        level.id = flow;
        level.name = show.name_of(flow);
        level.initial = initial;
        production.outputs.push_back(flow);
      }
    }
  }
  return heard;
}

/// What befalls a camera or an output befalls its sound.
Terms as_heard(const Show& show, Terms terms) {
  const auto sounds_of = [&](Id id) {
    if (const Camera* camera = lookup(show.cameras, id)) return std::vector{camera->sound};
    return show.outputs.contains(id) ? show.outputs.at(id).flows() : std::vector<Id>{};
  };
  for (Incident& incident : terms.incidents) {
    for (std::vector<Id>* ids : {&incident.subjects, &incident.excuses}) {
      for (const Id id : std::vector(*ids))
        std::ranges::copy(named_sources(sounds_of(id)), std::back_inserter(*ids));
    }
  }
  for (const auto& [id, life] : std::map(terms.lifetimes)) {
    for (const Id sound : sounds_of(id)) terms.lifetimes[sound] = life;
  }
  return terms;
}

template <class Map, class Test>
void move_where(Map& from, Map& to, Test is_moved) {
  for (auto at = from.begin(); at != from.end();) {
    const auto entry = at++;
    if (is_moved(entry->first)) to.insert(from.extract(entry));
  }
}

/// The first and the last sound that any receiver handed on among some frames of a level. None if there was
/// none.
Range<Id> handed_on_among(const Record& record, Id level, Range<FrameNumber> frames) {
  std::map<FrameNumber, Id> sounds;
  for (const auto& [key, stream] : record.streams) {
    if (key.output != level || !key.handed_on()) continue;
    for (const Row& row : stream.rows) {
      if (row.picture && row.layer_count > 0 && frames.low <= row.frame && row.frame <= frames.high)
        sounds.emplace(row.frame, stream.layers_of(row)[0].camera);
    }
  }
  return sounds.empty() ? Range<Id>{} : Range<Id>{sounds.begin()->second, sounds.rbegin()->second};
}

/// The last picture before the outage that a fallback answers. Pictures that came once it was decided do not
/// count. One that leaves the pictures alone answers no outage of theirs.
FrameNumber last_picture_before(const Switch& fallback, const Record& record, const AsAcked& acked,
                                const Output& output, Rate rate) {
  const Outages outages = Outages::received(record, output.id);
  FrameNumber until = fallback.frame;
  if (!std::ranges::equal(fallback.changes.at(output.id), acked.at(output.id, fallback.frame - 1).cameras)) {
    for (const auto [first, last] : outages.among(run_up_to(fallback, output, rate))) {
      if (last - first + 1 >= rate.frames_in(output.fallback.after)) until = first;
    }
  }
  return outages.last_picture_before(until).value_or(fallback.frame);
}

/// A fallback changes a level whose sound has been dead since `last_picture`, and leaves one whose sound
/// never failed. In between, as when a venue comes back just too late, either is right, and what airs before
/// `next_cut` tells which it was. Empty if nothing does.
std::optional<bool> changes_level(const Record& record, const Switch& fallback, FrameNumber last_picture,
                                  const Switch* next_cut, const Output& level, Id sound, Rate rate) {
  const Outages outages = Outages::received(record, level.id);
  const Range<FrameNumber> run_up = run_up_to(fallback, level, rate);
  const FrameNumber dead = std::max(rate.frames_in(level.fallback.after), run_up.high - last_picture);
  if (outages.longest({fallback.frame - dead, run_up.high}) == dead) return true;
  const Id before = handed_on_among(record, level.id, run_up).high;
  if (outages.longest(run_up) == 0 && before != id_of(kNoSound)) return false;
  const FrameNumber let_go_by = fallback.frame + rate.frames_in(kLongestDecision);
  const bool is_cut_short = next_cut != nullptr && next_cut->frame <= let_go_by;
  const Range<FrameNumber> run_out{fallback.frame, is_cut_short ? next_cut->frame - 1 : let_go_by};
  // The sound that is held need not be `before`, since its camera may have been taken while it had none.
  const Id after = handed_on_among(record, level.id, run_out).low;
  if (after == Id{} && is_cut_short) return std::nullopt;
  return after == sound || after == Id{};
}

}  // namespace

SoundCase take_sound(const Show& show, const Terms& terms, Record& record) {
  SoundCase sound{as_heard(show), as_heard(show, terms), {.stalls = record.stalls}};
  move_where(record.streams, sound.record.streams,
             [&](const StreamKey& key) { return sound.show.outputs.contains(key.output); });
  move_where(record.held, sound.record.held,
             [&](const auto& key) { return show.sounds.contains(key.first); });
  const auto add = [&](Switch cut, Changes heard) {
    cut.changes = std::move(heard);
    if (!cut.changes.empty()) sound.record.switches.push_back(std::move(cut));
  };
  for (const Switch& take : record.switches) add(take, as_heard(show, take.changes));
  const AsAcked acked(show, terms, record);
  for (const Switch& fallback : record.fallbacks) {
    const Id output = fallback.changes.begin()->first;
    const FrameNumber last_picture =
        last_picture_before(fallback, record, acked, show.outputs.at(output), show.rate);
    Changes surely;
    Changes perhaps;
    for (const auto& [level, heard] : as_heard(show, fallback.changes)) {
      const std::optional<bool> changes =
          changes_level(sound.record, fallback, last_picture, acked.next_after(output, fallback.frame),
                        sound.show.outputs.at(level), heard.at(0), show.rate);
      if (changes.value_or(true)) (changes ? surely : perhaps)[level] = heard;
    }
    add(fallback, std::move(surely));
    add({.sender = fallback.sender, .sequence = fallback.sequence, .exact = fallback.frame},
        std::move(perhaps));
  }
  return sound;
}

}  // namespace framelock::drill
