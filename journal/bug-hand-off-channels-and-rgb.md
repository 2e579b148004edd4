# The hand-off's larger sounds could not be joined, and its RGB was pale

The clients' test found both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A decoder that tuned in after the first packet got no sound from a level of 6, 7, 8 or 16 channels. | AAC spells those layouts out, and ffmpeg's ADTS does so in the first frame alone. | Such a stream has LATM, which repeats them. | `LiveHandOff.ADecoderThatJoinsLaterGetsEveryChannel` |
| White arrived as 218, and black as 30. | ffmpeg takes all RGB for full range, so narrow RGB was squeezed twice. | It is widened first. | `LiveHandOff.WhiteAndBlackOfRgbKeepTheirLevels` |

**Cost.** All the tracks of such a stream are LATM, stereo too. Narrow RGB loses what is above white or below black.

**A wrong guess.** At first 16 channels went as LATM too. The test of the media played noise that swelled, a frame passed LATM's 8,191 bytes, and ffmpeg ended, 3 times of 3.
Eight channels can never pass it. `HandOff.SixteenChannelsDoNotGoAsLatm*` holds that.

**Left.** [Levels of over 8 channels go as Matroska](hand-off-channels.md), whose header is sent once. `HandOff.KnownBugAnyNumberOfChannelsGoesInAStreamThatCanBeJoined` shows the choice.
