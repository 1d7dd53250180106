import { Redis as PlainRedis } from "ioredis";

/** ioredis's Redis, with the same arguments. Every write takes effect at most once. */
export class Redis extends PlainRedis {
  /** How long a command is repeated before it fails with UNKNOWN. The default is a minute. */
  repeatForMs: number;
}
export default Redis;
